"""A scroll works on any node while one of its holders has lost its link to the indexer.

Trigger: one of a scroll's two searchers is replaced gracefully, and hands its copy to a new searcher. Later
the other loses its link to the indexer, and the leader cuts it off.
`--control` has the same link fault, and replaces no searcher. Needs `nft` and a network namespace.
"""

# Duration: 70 s

import signal
import time
from typing import Any

from local_cluster import encode_bulk, send_request, send_with_retries
from membership_support import DynamicCluster
from reads_support import require_status
from script_support import run_script, wait_until

RECOVERY_TIMEOUT_SECONDS = 45


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with DynamicCluster(has_link_faults=True) as cluster:
        cluster.start_node("coordinator")
        indexer = cluster.start_node("indexer")
        cut_off_searcher, replaced_searcher = cluster.start_nodes("searcher", 2)
        cluster.wait_until_ready()
        bulk = encode_bulk([{"index": {}}, {"message": "line"}] * 10)
        require_status(send_with_retries(indexer.port, "POST", "/logs/_bulk", bulk))
        page = require_status(send_with_retries(indexer.port, "POST", "/logs/_search?scroll=10m&size=2"))
        # The second page locates the holders anew, which later pages and points in time do not.
        second_page_body = {"scroll_id": page["_scroll_id"]}
        page = require_status(send_with_retries(indexer.port, "POST", "/_search/scroll", second_page_body))
        new_searcher, _ = cluster.start_nodes("searcher", 2)
        cluster.wait_until_ready()
        if not is_control:
            replaced_searcher.stop_process(signal.SIGTERM)
        time.sleep(3)
        cluster.block_links([cut_off_searcher], [indexer.port + 1])

        def is_cut_off() -> bool:
            # The search makes the searcher notice the failed link.
            send_request(cut_off_searcher.port, "GET", "/logs*/_search", timeout=2.0)
            return send_request(cut_off_searcher.port, "GET", "/_ready").status == 503

        if not wait_until(is_cut_off, 60):
            raise TimeoutError("the leader did not cut off the searcher within 60 s")

        def is_answered(path: str, body: Any = None) -> bool:
            response = send_request(new_searcher.port, "POST", path, body, timeout=20.0)
            last_responses[path] = f"{response.status} {str(response.body)[:240]}"
            return response.status == 200

        last_responses: dict[str, str] = {}
        scroll_body = {"scroll_id": page["_scroll_id"], "scroll": "10m"}
        actual = {
            "search": wait_until(lambda: is_answered("/logs/_search"), RECOVERY_TIMEOUT_SECONDS),
            "scroll": wait_until(
                lambda: is_answered("/_search/scroll", scroll_body), RECOVERY_TIMEOUT_SECONDS
            ),
        }
        print(last_responses["/_search/scroll"])
    return {"search": True, "scroll": True}, actual


run_script(compute_results)
