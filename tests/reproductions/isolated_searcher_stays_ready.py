"""A searcher that cannot connect to an owner fails `/_ready` after about 8 s (docs/operations.md).

Trigger: one of two searchers and the only coordinator are cut off from every other node. With `--without-leader`, the
only searcher instead loses the coordinator and one of two indexers. Needs `nft` and a network namespace.
Control: one of two searchers loses only one indexer.
"""

# Variants: --without-leader

import sys
import time

from local_cluster import encode_bulk, send_request, send_with_retries
from membership_support import BackgroundLoop, DynamicCluster
from script_support import run_reproduction, wait_until

# A node notices a failed link within 4.5 s, and the leader confirms it for 4 s, in samples of 1 s.
MAX_DETECTION_SECONDS = 12.0


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    loses_leader = "--without-leader" in sys.argv and not is_control
    with DynamicCluster(has_link_faults=True) as cluster:
        coordinator = cluster.start_node("coordinator")
        indexers = cluster.start_nodes("indexer", 2)
        searcher, *other_searchers = cluster.start_nodes("searcher", 1 if loses_leader else 2)
        cluster.wait_until_ready()
        time.sleep(6)
        # The index has shards on both indexers.
        send_with_retries(searcher.port, "PUT", "/logs", {"settings": {"number_of_shards": 15}})
        bulk = encode_bulk(line for number in range(100) for line in ({"index": {"_id": str(number)}}, {}))
        assert send_with_retries(searcher.port, "POST", "/logs/_bulk", bulk).status == 200
        if is_control:
            cluster.partition_nodes([searcher], indexers[:1])
        elif loses_leader:
            cluster.partition_nodes([searcher], [coordinator, indexers[0]])
        else:
            cluster.partition_nodes([searcher, coordinator], indexers + other_searchers)
        start_time = time.monotonic()
        writes = BackgroundLoop(
            lambda _: send_request(searcher.port, "POST", "/logs/_bulk", bulk, timeout=2.0)
        )
        is_unready = wait_until(lambda: send_request(searcher.port, "GET", "/_ready").status == 503, 25)
        duration = time.monotonic() - start_time
        writes.stop_threads()
        statuses = {send_request(node.port, "GET", "/_ready").status for node in indexers + other_searchers}
    return is_unready and duration <= MAX_DETECTION_SECONDS and statuses == {200}, (
        f"expected only that searcher to be unready within {MAX_DETECTION_SECONDS} s; "
        f"actual: is_unready={is_unready} after {duration:.1f} s, other statuses {statuses}"
    )


run_reproduction(check_behaviour)
