"""The result of an async search can be read after the node that received it has drained, as in a rolling update.

Trigger: that node gets SIGTERM. The control leaves it running.
"""

# Expected failure: always

import signal

from known_support import KnownCluster, index_documents, require_success, send_http
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[int, int]:
    with KnownCluster() as cluster:
        searcher, indexer = cluster.get_node("searcher"), cluster.get_node("indexer")
        index_documents(indexer.port, "logs", {1: {"message": "stored"}})
        path = "/logs/_async_search?keep_on_completion=true&wait_for_completion_timeout=30s"
        search_id = require_success(searcher.port, "POST", path, {})["id"]
        if not is_control:
            searcher.stop_process(signal.SIGTERM)
        return 200, send_http(indexer.port, "GET", f"/_async_search/{search_id}").status


if __name__ == "__main__":
    run_script(check_behaviour)
