"""A scroll or point in time survives the loss of one of its two searchers.

Trigger: one of two searchers is paused for 1 s while points in time are opened. 10 s after it resumed, the
other is killed.
The control has no pause.
"""

import signal
import sys
import time

from local_cluster import LocalCluster, send_with_retries

POINT_IN_TIME_COUNT = 5


def run_test(has_pause: bool) -> list[int]:
    with LocalCluster(searcher_count=2) as cluster:
        port = cluster.list_running_nodes("indexer")[0].port
        killed_searcher, paused_searcher = cluster.list_running_nodes("searcher")
        assert send_with_retries(port, "POST", "/logs/_doc", {"message": "line"}).status == 201
        resume_time = time.monotonic() + 1
        if has_pause:
            paused_searcher.process.send_signal(signal.SIGSTOP)
        ids = [
            send_with_retries(port, "POST", "/logs/_pit?keep_alive=1h").body["id"]
            for _ in range(POINT_IN_TIME_COUNT)
        ]
        time.sleep(max(0, resume_time - time.monotonic()))
        paused_searcher.process.send_signal(signal.SIGCONT)
        time.sleep(10)
        search_all = lambda: [
            send_with_retries(port, "POST", "/_search", {"pit": {"id": id}}).status for id in ids
        ]
        assert set(search_all()) == {200}
        killed_searcher.stop_process()
        return search_all()


if __name__ == "__main__":
    try:
        statuses = run_test("--control" not in sys.argv)
    except Exception as error:
        print(f"the harness failed: {error!r}")
        sys.exit(2)
    print(f"searches after one searcher was killed: expected 200 each time, actual {statuses}")
    sys.exit(0 if set(statuses) == {200} else 1)
