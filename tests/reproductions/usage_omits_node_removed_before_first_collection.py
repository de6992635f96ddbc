"""Counts of a partitioned node that stops on SIGTERM appear in the first collection after it stops (S27, S28).

Trigger: a searcher joins, acknowledges a bulk, is partitioned and is removed, all between two collections.
Control: one collection runs between its start and the bulk.
"""

# Duration: 60 s

import signal
import time
from typing import Any

from known_support import KnownCluster, require_success, send_http
from local_cluster import encode_bulk
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_network_faults=True) as cluster:
        port, other_nodes = cluster.get_node("indexer").port, list(cluster.nodes)

        def read_line_count() -> int:
            return int(require_success(port, "GET", "/_cat/usage/indices/logs?format=json")[0]["total.lines"])

        def read_node_count() -> int:
            return require_success(port, "GET", "/_cluster/health")["number_of_nodes"]

        require_success(port, "PUT", "/logs")
        node_count = read_node_count()
        require_success(port, "POST", "/_usage/flush")
        start_time = time.monotonic()
        node = cluster.create_node("searcher")
        node.start_process()
        assert wait_until(lambda: send_http(node.port, "GET", "/_ready").status == 200, 30, 0.02)
        if is_control:
            time.sleep(1)
            require_success(port, "POST", "/_usage/flush")
        require_success(
            node.port, "POST", "/logs/_bulk", encode_bulk([{"create": {}}, {"message": "x"}] * 100)
        )
        cluster.cut_links([link for other in other_nodes for link in ((node, other), (other, node))])
        assert wait_until(lambda: read_node_count() == node_count, 60)
        print(f"removed {time.monotonic() - start_time:.1f} s after the first flush")
        time.sleep(12)
        node.stop_process(signal.SIGTERM)
        time.sleep(20)
        line_count = read_line_count()
        require_success(port, "POST", "/_usage/flush")
        print("total.lines after a flush:", read_line_count())
        return {"total.lines": 100}, {"total.lines": line_count}


if __name__ == "__main__":
    run_script(check_behaviour)
