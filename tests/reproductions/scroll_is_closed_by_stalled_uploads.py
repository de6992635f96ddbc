"""A scroll lasts for its keep-alive, gets 404 only if both searchers are lost, and its page can be repeated.

Trigger: uploads to the store stall for 35 s while the client asks for the second page, with the newest
`_scroll_id`. No node has a fault. The control has no stall.
"""

# Duration: 130 s

import sys
import threading
import time

from local_cluster import LocalCluster, encode_bulk, send_request, send_with_retries


def run_test(has_stall: bool) -> tuple[int, int]:
    with LocalCluster(searcher_count=2) as cluster:
        port, lines = (
            cluster.list_running_nodes("searcher")[0].port,
            [{"index": {}}, {"message": "line"}] * 100,
        )
        assert send_with_retries(port, "POST", "/logs/_bulk", encode_bulk(lines)).status == 200
        page = send_with_retries(port, "POST", "/logs/_search?scroll=10m&size=10")
        body = {"scroll_id": page.body["_scroll_id"], "scroll": "10m"}
        if has_stall:
            cluster.set_store_faults({"upload_bytes_per_second": 1})
            threading.Timer(35, cluster.set_store_faults, [{"upload_bytes_per_second": 0}]).start()
        first_status = send_request(port, "POST", "/_search/scroll", body, timeout=60).status
        time.sleep(10)
        return first_status, send_with_retries(port, "POST", "/_search/scroll", body).status


if __name__ == "__main__":
    try:
        first_status, later_status = run_test("--control" not in sys.argv)
    except Exception as error:
        print(f"the harness failed: {error!r}")
        sys.exit(2)
    print(
        f"second page: expected 200 or 503, and 200 after the stall; actual {first_status}, and {later_status} after the stall"
    )
    sys.exit(0 if first_status in (200, 429, 503) and later_status == 200 else 1)
