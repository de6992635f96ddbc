"""A minority of searchers that loses the indexers costs no healthy indexer its shards or its readiness.

Trigger: three of eight searchers cannot connect to either of two indexers, and keep heartbeating.
Needs `nft` and a network namespace.
Control: only one searcher loses the indexers.
"""

# Duration: 40 s

import time
from typing import Any

from local_cluster import encode_bulk, send_request, send_with_retries
from membership_support import BackgroundLoop, DynamicCluster
from script_support import run_script

DETECTION_SECONDS = 30


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with DynamicCluster(has_link_faults=True) as cluster:
        cluster.start_node("coordinator")
        indexers, searchers = cluster.start_nodes("indexer", 2), cluster.start_nodes("searcher", 8)
        cluster.wait_until_ready()
        port = indexers[0].port
        send_with_retries(port, "PUT", "/logs", {"settings": {"number_of_shards": 8}})
        bulk = encode_bulk([{"index": {}}, {"message": "line"}] * 64)
        assert not send_with_retries(port, "POST", "/logs/_bulk?refresh=true", bulk).body["errors"]
        faulty_searchers = searchers[: 1 if is_control else 3]
        cluster.partition_nodes(faulty_searchers, indexers)

        def send_write(thread_index: int) -> None:
            send_request(faulty_searchers[thread_index].port, "POST", "/logs/_bulk", bulk)

        writers = BackgroundLoop(send_write, len(faulty_searchers))
        time.sleep(DETECTION_SECONDS)
        statuses = [send_request(node.port, "GET", "/_ready").status for node in indexers + searchers]
        print(f"/_ready of the indexers: {statuses[:2]}; of the searchers: {statuses[2:]}")
        print(send_request(searchers[-1].port, "GET", "/_cat/shards/logs").body)
        writers.stop_threads()
    return [200, 200], statuses[:2]


run_script(check_behaviour)
