"""A scroll or point in time works on any node for its keep-alive, and gets 404 only if both holders are lost.

Two triggers, after each of which the same request succeeds again:
1. An indexer restarts, and gets the request as soon as it accepts connections. No searcher has any fault.
2. Both searchers are paused for 4 s. A partition of 3 s between them and the coordinator has the same
effect. Clients abort on a 404, so the page must wait or get a 503.
"""

import signal
import sys
import threading
import time
from typing import Any

from local_cluster import LocalCluster, encode_bulk, send_with_retries


def run_test(has_faults: bool) -> dict[str, Any]:
    with LocalCluster(indexer_count=2, searcher_count=2, profile="cloud") as cluster:
        first_indexer, second_indexer = cluster.list_running_nodes("indexer")
        port, lines = first_indexer.port, [{"index": {}}, {"message": "line"}] * 100
        assert send_with_retries(port, "POST", "/logs/_bulk", encode_bulk(lines)).status == 200
        page = send_with_retries(port, "POST", "/logs/_search?scroll=10m&size=10")
        page = send_with_retries(port, "POST", "/_search/scroll", {"scroll_id": page.body["_scroll_id"]})
        body = {"scroll_id": page.body["_scroll_id"], "scroll": "10m"}
        fetch_page_status = lambda node: send_with_retries(node.port, "POST", "/_search/scroll", body).status
        statuses = {}
        if has_faults:
            second_indexer.stop_process(signal.SIGTERM)
            # The stall only widens the interval in which the new process has not found the coordinator.
            cluster.set_store_faults({"stall_ms": 1000})
            second_indexer.start_process()
        statuses["on a restarted node"] = fetch_page_status(second_indexer)
        cluster.wait_until_ready()
        if has_faults:
            for searcher in cluster.list_running_nodes("searcher"):
                searcher.process.send_signal(signal.SIGSTOP)
                threading.Timer(4, searcher.process.send_signal, [signal.SIGCONT]).start()
        time.sleep(0.5)
        statuses["during the pause"] = fetch_page_status(first_indexer)
        time.sleep(6)
        statuses["afterwards"] = fetch_page_status(first_indexer)
        return statuses


if __name__ == "__main__":
    try:
        statuses = run_test("--control" not in sys.argv)
    except Exception as error:
        print(f"the harness failed: {error!r}")
        sys.exit(2)
    print(f"next page, with retries of 503: expected 200 each time, actual {statuses}")
    sys.exit(0 if set(statuses.values()) == {200} else 1)
