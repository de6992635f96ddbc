"""A point in time (or scroll) keeps its extended keep-alive after one of its searchers got SIGTERM.

Trigger: a point in time is opened with a keep-alive of 10 s. One holder starts to drain. During the drain
the client extends the keep-alive to 10 minutes, and gets a 200. It uses the point in time 13 s later.

With `--control` no searcher is stopped.
"""

import signal
import time
from typing import Any

from local_cluster import LocalCluster, Response, send_request
from reads_support import require_status, run_main, write_documents

POINT_IN_TIME_COUNT = 12


def run_test(is_control: bool) -> tuple[bool, str, Any]:
    with LocalCluster(searcher_count=3) as cluster:
        port = cluster.list_running_nodes("indexer")[0].port
        write_documents(port, "logs", 0, 100)
        # The holders are random, so about a third of these have the stopped searcher as their second holder.
        ids = [
            require_status(send_request(port, "POST", "/logs/_pit?keep_alive=10s"))["id"]
            for _ in range(POINT_IN_TIME_COUNT)
        ]

        def search_all() -> list[Response]:
            bodies = [{"pit": {"id": point_in_time_id, "keep_alive": "10m"}} for point_in_time_id in ids]
            return [send_request(port, "POST", "/_search", body) for body in bodies]

        if not is_control:
            cluster.list_running_nodes("searcher")[0].process.send_signal(signal.SIGTERM)
        time.sleep(0.7)
        for response in search_all():
            require_status(response)
        time.sleep(13)
        statuses = [response.status for response in search_all()]
        expected = f"{POINT_IN_TIME_COUNT} statuses of 200, 13 s after an extension to 10 minutes"
        return set(statuses) == {200}, expected, statuses


run_main(run_test)
