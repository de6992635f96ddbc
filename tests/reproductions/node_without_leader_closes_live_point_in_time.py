"""A node without a leader does not report a point in time as lost, since its list of members may be outdated.

Trigger: both searchers are paused until the leader removes them. The coordinator is then down for over 30 s.
Control: the coordinator runs.
"""

# Duration: 50 s

import signal
import time
from typing import Any

from known_support import KnownCluster, index_documents, require_success, send_http, send_until_answered
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(searcher_count=2) as cluster:
        port, coordinator = cluster.get_node("indexer").port, cluster.get_node("coordinator")
        searchers = cluster.list_running_nodes("searcher")
        index_documents(port, "logs", {1: {"message": "line"}})
        body = {"pit": {"id": require_success(port, "POST", "/logs/_pit?keep_alive=10m")["id"]}}
        for searcher in searchers:
            searcher.process.send_signal(signal.SIGSTOP)
        assert wait_until(
            lambda: require_success(port, "GET", "/_cluster/health")["number_of_nodes"] == 2, 20
        )
        if not is_control:
            coordinator.stop_process(signal.SIGKILL)
        for searcher in searchers:
            searcher.process.send_signal(signal.SIGCONT)
        time.sleep(31)
        is_reported_lost = send_http(port, "POST", "/_search", body).status == 404
        if not is_control:
            coordinator.start_process()
        assert wait_until(
            lambda: require_success(port, "GET", "/_cluster/health")["number_of_nodes"] == 4, 20
        )
        return {"is_reported_lost": False, "final_status": 200}, {
            "is_reported_lost": is_reported_lost,
            "final_status": send_until_answered(port, "POST", "/_search", body).status,
        }


if __name__ == "__main__":
    run_script(check_behaviour)
