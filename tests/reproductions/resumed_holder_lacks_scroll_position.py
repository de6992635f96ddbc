"""A scroll survives the loss of one searcher after the other has been paused and resumed.

Trigger: the sort values exceed 2 KiB, a page is read during the pause, and the other searcher is killed later.

`--control` uses short sort values, with the same faults.
"""

import signal
import time
from typing import Any

from local_cluster import LocalCluster, encode_bulk, send_with_retries
from reads_support import require_status
from script_support import run_script

SCROLL_COUNT = 4


def compute_results(is_control: bool) -> tuple[Any, Any]:
    padding = "" if is_control else "x" * 3_000
    with LocalCluster(searcher_count=2) as cluster:
        port = cluster.list_running_nodes("indexer")[0].port
        paused_searcher, killed_searcher = cluster.list_running_nodes("searcher")

        def post_json(path: str, body: Any) -> Any:
            return require_status(send_with_retries(port, "POST", path, body))

        mappings = {"properties": {"text": {"type": "keyword"}}}
        require_status(send_with_retries(port, "PUT", "/logs", {"mappings": mappings}))
        pairs = [({"index": {"_id": str(number)}}, {"text": f"{number}{padding}"}) for number in range(5)]
        post_json("/logs/_bulk?refresh=true", encode_bulk(line for pair in pairs for line in pair))
        pages = [
            post_json("/logs/_search?scroll=5m", {"size": 1, "sort": "text"}) for _ in range(SCROLL_COUNT)
        ]
        paused_searcher.process.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        pages = [post_json("/_search/scroll", {"scroll_id": page["_scroll_id"]}) for page in pages]
        paused_searcher.process.send_signal(signal.SIGCONT)
        print(f"paused for {time.monotonic() - start_time:.1f} s")
        time.sleep(10)
        cluster.wait_until_ready()
        killed_searcher.stop_process()
        results = []
        for page in pages:
            response = send_with_retries(port, "POST", "/_search/scroll", {"scroll_id": page["_scroll_id"]})
            is_success = response.status == 200
            results.append(
                response.body["hits"]["hits"][0]["_id"] if is_success else response.body["error"]["reason"]
            )
    return ["2"] * SCROLL_COUNT, results


run_script(compute_results)
