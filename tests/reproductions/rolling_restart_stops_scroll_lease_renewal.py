"""The objects of an open scroll stay in the store during a rolling update of the searchers.

Trigger: a scroll is open and in use, its segments are merged, and one searcher is replaced (SIGTERM) every
25 s for about 6 minutes. The scroll is handed over each time.

With `--control` no searcher is replaced. The test takes about 7 minutes.
"""

# Duration: 420 s

import signal
import time
from typing import Any

from local_cluster import LocalCluster, send_request, send_with_retries
from reads_support import describe_response, list_bundles, require_status, run_main, write_documents

DOCUMENT_COUNT = 40_000
REPLACEMENT_INTERVAL = 25
UPDATE_DURATION = 390


def replace_oldest_searcher(cluster: LocalCluster) -> None:
    new_searcher = cluster.create_node("searcher")
    new_searcher.start_process()
    send_with_retries(new_searcher.port, "GET", "/_ready")
    cluster.list_running_nodes("searcher")[0].stop_process(signal.SIGTERM)


def run_test(is_control: bool) -> Any:
    with LocalCluster(searcher_count=3) as cluster:
        port = cluster.list_running_nodes("indexer")[0].port
        write_documents(port, "logs", 0, DOCUMENT_COUNT)
        response = send_request(port, "POST", "/logs/_search?scroll=5m", {"size": 200, "sort": ["_doc"]})
        hit_count, scroll_objects = len(require_status(response)["hits"]["hits"]), list_bundles(cluster)
        # Replaces the scroll's segments at once, as ordinary merges do within minutes.
        for document_id in range(0, DOCUMENT_COUNT, 4_000):
            require_status(send_request(port, "DELETE", f"/logs/_doc/{document_id}"))
        require_status(send_request(port, "POST", "/logs/_forcemerge?only_expunge_deletes=true", timeout=60))
        end_time = time.monotonic() + UPDATE_DURATION
        while response.status == 200 and response.body["hits"]["hits"]:
            if (start_time := time.monotonic()) < end_time:
                if not is_control:
                    replace_oldest_searcher(cluster)
                time.sleep(max(0, start_time + REPLACEMENT_INTERVAL - time.monotonic()))
            body = {"scroll": "5m", "scroll_id": response.body["_scroll_id"]}
            response = send_request(port, "POST", "/_search/scroll", body, timeout=40)
            hit_count += len(response.body["hits"]["hits"]) if response.status == 200 else 0
        deleted_objects = sorted(scroll_objects - list_bundles(cluster))
        actual = f"{hit_count} hits, deleted objects {deleted_objects}"
        if response.status != 200:
            actual += ", then " + describe_response(response)
        return hit_count == DOCUMENT_COUNT, f"{DOCUMENT_COUNT} hits", actual


run_main(run_test)
