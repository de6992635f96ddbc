"""A node that cannot connect to an owner serves requests again or fails `/_ready` within 30 s (docs/guarantees.md).

Trigger: one link between two machines fails. One runs a searcher, the other the only coordinator and an indexer. Needs
`nft` and a network namespace.
Control: the searcher loses only the indexer.
"""

# Duration: 70 s

import time

from history_support import send_http, send_until_answered
from local_cluster import encode_bulk
from membership_support import DynamicCluster, get_health
from script_support import run_reproduction, summarize_result


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster(has_link_faults=True) as cluster:
        coordinator = cluster.start_node("coordinator", arguments=["--shards-per-indexer=2"])
        indexers, searchers = cluster.start_nodes("indexer", 3), cluster.start_nodes("searcher", 3)
        cluster.wait_until_ready()
        time.sleep(6)
        port = searchers[0].port
        # The index has a shard on each indexer.
        assert send_until_answered(port, "PUT", "/logs", {"settings": {"number_of_shards": 5}}).status == 200
        bulk = encode_bulk(line for number in range(50) for line in ({"index": {"_id": str(number)}}, {}))
        assert send_until_answered(port, "POST", "/logs/_bulk", bulk).status == 200
        cluster.partition_nodes(searchers[:1], [indexers[0]] + ([] if is_control else [coordinator]))
        end_time = time.monotonic() + 45
        while time.monotonic() < end_time:
            send_http(port, "POST", "/logs/_bulk", bulk)
            time.sleep(0.5)
        actual = {
            "bulk": send_http(port, "POST", "/logs/_bulk", bulk).status,
            "ready": send_http(port, "GET", "/_ready").status,
            "health on another node": get_health(searchers[1]).get("status"),
        }
        return summarize_result(
            actual["bulk"] == 200 or actual["ready"] == 503, "bulk 200 or ready 503", actual
        )


run_reproduction(check_behaviour)
