"""A point in time (or scroll) that is opened while a searcher hangs survives the loss of another one.

Trigger: one of three searchers hangs (SIGSTOP) while points in time are opened, and is then restarted.
Both other searchers were healthy throughout. With the cluster green again, one of them is killed. A plain
SIGKILL just before the opening has the same effect on fewer points in time.

With `--control` the points in time are opened 10 s after the SIGSTOP, when the failure has been detected.
"""

import signal
import threading
import time
from typing import Any

from local_cluster import LocalCluster, send_request
from reads_support import require_status, run_main, write_documents

POINT_IN_TIME_COUNT = 48


def run_test(is_control: bool) -> tuple[bool, str, Any]:
    with LocalCluster(searcher_count=3) as cluster:
        port = cluster.list_running_nodes("indexer")[0].port
        write_documents(port, "logs", 0, 100)
        first_searcher, second_searcher = cluster.list_running_nodes("searcher")[:2]
        first_searcher.process.send_signal(signal.SIGSTOP)
        time.sleep(10 if is_control else 0)
        responses = []
        open_one = lambda: responses.append(send_request(port, "POST", "/logs/_pit?keep_alive=10m"))
        threads = [threading.Thread(target=open_one) for _ in range(POINT_IN_TIME_COUNT)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        ids = [require_status(response)["id"] for response in responses]
        first_searcher.stop_process()
        first_searcher.start_process()
        cluster.wait_until_ready()
        time.sleep(5)

        def list_statuses() -> list[int]:
            return [
                send_request(port, "POST", "/_search", {"pit": {"id": id}}, timeout=20).status for id in ids
            ]

        statuses_before = list_statuses()
        second_searcher.stop_process()
        time.sleep(6)
        failures = [status for status in list_statuses() if status != 200]
        actual = f"statuses {set(statuses_before)} before the kill, and {len(failures)} failures {set(failures)} after it"
        return (
            not failures,
            f"all {POINT_IN_TIME_COUNT} points in time survive the kill of one searcher",
            actual,
        )


run_main(run_test)
