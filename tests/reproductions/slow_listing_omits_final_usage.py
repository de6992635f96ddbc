"""Counts of a partitioned node that stops on SIGTERM are collected while the store answers every request (S27, S28).

Trigger: each LIST of `usage/final/` takes 4.5 s. A client repeats `_usage/flush` after each 503.
Control: each such LIST takes 1 s.
"""

# Duration: 70 s

import signal
import threading
import time
from typing import Any

from known_support import require_success, send_http
from local_cluster import encode_bulk
from operator_support import StoreProxy
from script_support import run_script, wait_until
from slow_listing_fails_queued_usage_flush import FLUSH_COUNT, PROXY_PORT_OFFSET, ProxiedCluster


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    is_listing_slow, cluster = threading.Event(), ProxiedCluster(has_network_faults=True)

    def delay_listing(method: str, path: str, *_: Any) -> None:
        if is_listing_slow.is_set() and "list-type" in path and "usage" in path:
            time.sleep(1 if is_control else 4.5)

    StoreProxy(cluster.store.port + PROXY_PORT_OFFSET, cluster.store.port, delay_listing)
    with cluster:
        port, other_nodes = cluster.get_node("indexer").port, list(cluster.nodes)

        def read_node_count() -> int:
            return require_success(port, "GET", "/_cluster/health")["number_of_nodes"]

        def read_line_count() -> int:
            return int(require_success(port, "GET", "/_cat/usage/indices/logs?format=json")[0]["total.lines"])

        require_success(port, "PUT", "/logs")
        node_count, node = read_node_count(), cluster.create_node("searcher")
        node.start_process()
        cluster.wait_until_ready()
        require_success(port, "POST", "/_usage/flush")
        bulk = encode_bulk([{"create": {}}, {"message": "x"}] * 100)
        require_success(node.port, "POST", "/logs/_bulk", bulk)
        cluster.cut_links([link for other in other_nodes for link in ((node, other), (other, node))])
        assert wait_until(lambda: read_node_count() == node_count, 60)
        require_success(port, "POST", "/_usage/flush")
        is_listing_slow.set()
        node.stop_process(signal.SIGTERM)
        print(
            "flush statuses:", [send_http(port, "POST", "/_usage/flush").status for _ in range(FLUSH_COUNT)]
        )
        line_count = read_line_count()
        is_listing_slow.clear()
        require_success(port, "POST", "/_usage/flush")
        print("total.lines after the LIST latency ended:", read_line_count())
        return {"total.lines": 100}, {"total.lines": line_count}


if __name__ == "__main__":
    run_script(check_behaviour)
