"""The list of points in time includes one whose holders are paused, since it works again when they resume.

Trigger: both searchers get SIGSTOP, and the leader removes them.
Control: they run.
"""

import signal
from typing import Any

from known_support import KnownCluster, index_documents, require_success
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_secret=True, searcher_count=2) as cluster:
        port, searchers = cluster.get_node("indexer").port, cluster.list_running_nodes("searcher")
        index_documents(port, "logs", {1: {"message": "line"}})
        require_success(port, "POST", "/logs/_pit?keep_alive=10m")

        def count_nodes() -> int:
            return int(require_success(port, "GET", "/_cluster/health")["number_of_nodes"])

        if not is_control:
            remaining_count = count_nodes() - len(searchers)
            for searcher in searchers:
                searcher.process.send_signal(signal.SIGSTOP)
            assert wait_until(lambda: count_nodes() == remaining_count, 20), "the searchers were not removed"
        listing = require_success(port, "GET", "/_search/point_in_time/_all")
        return {"listed_count": 1}, {"listed_count": len(listing["pits"])}


if __name__ == "__main__":
    run_script(check_behaviour)
