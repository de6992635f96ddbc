"""After `DELETE /_search/point_in_time/_all` succeeds, no point in time of the key answers a search.

Trigger: both holders have been paused for 40 s at that request, and then resume.
Control: they have been paused for 10 s.
"""

# Duration: 55 s

import signal
import time
from typing import Any

from known_support import KnownCluster, index_documents, require_success, send_http
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_secret=True, searcher_count=2) as cluster:
        port, searchers = cluster.get_node("indexer").port, cluster.list_running_nodes("searcher")
        index_documents(port, "logs", {1: {"message": "line"}})
        body = {"pit": {"id": require_success(port, "POST", "/logs/_pit?keep_alive=10m")["id"]}}
        for searcher in searchers:
            searcher.process.send_signal(signal.SIGSTOP)
        time.sleep(10 if is_control else 40)
        print(require_success(port, "DELETE", "/_search/point_in_time/_all"))
        for searcher in searchers:
            searcher.process.send_signal(signal.SIGCONT)
        assert wait_until(
            lambda: require_success(port, "GET", "/_cluster/health")["number_of_nodes"] == 4, 20
        )
        time.sleep(3)
        return {"is_open": False}, {"is_open": send_http(port, "POST", "/_search", body).status == 200}


if __name__ == "__main__":
    run_script(check_behaviour)
