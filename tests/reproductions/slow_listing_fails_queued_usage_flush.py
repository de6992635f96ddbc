"""`_usage/flush` succeeds (S27) while a LIST of `usage/final/` takes less than the documented 4 s.

Trigger: each such LIST takes 2.8 s, a node has left, and the flush arrives as a regular collection begins.
Control: each such LIST takes 1 s.
"""

# Duration: 60 s

import signal
import threading
import time
from typing import Any

from known_support import GroupNode, KnownCluster, require_success, send_http
from operator_support import StoreProxy
from script_support import run_script

PROXY_PORT_OFFSET = 99
FLUSH_COUNT = 3


class ProxiedCluster(KnownCluster):
    def create_node(self, role: str) -> GroupNode:
        node, port = super().create_node(role), self.store.port
        node.arguments = [
            text.replace(f":{port}/", f":{port + PROXY_PORT_OFFSET}/") for text in node.arguments
        ]
        return node


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    is_listing_slow, has_listing_started, cluster = threading.Event(), threading.Event(), ProxiedCluster()

    def delay_listing(method: str, path: str, *_: Any) -> None:
        if is_listing_slow.is_set() and "list-type" in path and "usage" in path:
            has_listing_started.set()
            time.sleep(1 if is_control else 2.8)

    StoreProxy(cluster.store.port + PROXY_PORT_OFFSET, cluster.store.port, delay_listing)
    with cluster:
        port, statuses = cluster.get_node("indexer").port, []
        require_success(port, "POST", "/_usage/flush")
        cluster.get_node("searcher").stop_process(signal.SIGTERM)
        for _ in range(FLUSH_COUNT):
            require_success(port, "POST", "/_usage/flush")
            has_listing_started.clear()
            is_listing_slow.set()
            assert has_listing_started.wait(30)
            statuses.append(send_http(port, "POST", "/_usage/flush").status)
            is_listing_slow.clear()
        return [200] * FLUSH_COUNT, statuses


if __name__ == "__main__":
    run_script(check_behaviour)
