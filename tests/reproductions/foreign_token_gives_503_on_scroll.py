"""A session header from another cluster gets a 400 on a scroll, `_pit` and `_delete_by_query`.

Trigger: a client keeps its token while the cluster is replaced. A 503 tells it to retry, which never
succeeds.

With `--control` only the plain `_search` is sent.
"""

from typing import Any

from local_cluster import THREAD_STATE, LocalCluster, send_request
from reads_support import run_main, write_documents


def run_test(is_control: bool) -> tuple[bool, str, Any]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        write_documents(port, "logs", 0, 1_000)
        foreign_token = send_request(port, "GET", "/logs/_doc/1").session_token
    THREAD_STATE.connections.clear()
    with LocalCluster() as cluster:
        write_documents(port, "logs", 0, 10)
        paths = ["_search"] + (
            [] if is_control else ["_search?scroll=1m", "_pit?keep_alive=1m", "_delete_by_query?q=absent"]
        )
        statuses = {
            path: send_request(port, "POST", f"/logs/{path}", None, foreign_token).status for path in paths
        }
        return set(statuses.values()) == {400}, "status 400 for each", statuses


run_main(run_test)
