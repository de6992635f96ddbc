"""A new scroll lists the current segments, whatever an earlier scroll has listed.

Trigger: a scroll is opened and cleared. The shard then gets no write, its segments are merged, and the
merge's inputs are deleted 5.5 minutes later.

With `--control` the first scroll is left out. The test takes about 8 minutes.
"""

# Duration: 480 s

import time
from typing import Any

from local_cluster import LocalCluster, send_request
from reads_support import (
    HarnessError,
    describe_response,
    list_bundles,
    require_status,
    run_main,
    write_documents,
)
from script_support import wait_until

BULK_SIZE = 5_000


def export_documents(port: int) -> Any:
    """Returns the number of hits of a scroll, or the description of its first failure."""
    response = send_request(port, "POST", "/logs/_search?scroll=1m", {"size": 2_000}, timeout=40)
    hit_count = 0
    while response.status == 200 and response.body["hits"]["hits"]:
        hit_count += len(response.body["hits"]["hits"])
        body = {"scroll": "1m", "scroll_id": response.body["_scroll_id"]}
        response = send_request(port, "POST", "/_search/scroll", body, timeout=40)
    return hit_count if response.status == 200 else describe_response(response)


def run_test(is_control: bool) -> Any:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        for bulk_count in (1, 2):
            write_documents(port, "logs", (bulk_count - 1) * BULK_SIZE, BULK_SIZE)
            if not wait_until(lambda: len(list_bundles(cluster)) >= bulk_count, 30):
                raise HarnessError("the bulk was not committed within 30 s")
        merge_inputs = list_bundles(cluster)
        if not is_control:
            query = {"query": {"term": {"number": -1}}}
            body = require_status(send_request(port, "POST", "/logs/_search?scroll=1m", query))
            require_status(send_request(port, "DELETE", "/_search/scroll", {"scroll_id": body["_scroll_id"]}))
        if not wait_until(lambda: not merge_inputs & list_bundles(cluster), 600):
            raise HarnessError("the merge's inputs were not deleted within 600 s")
        outcomes = []
        for _ in range(3):
            outcomes.append(export_documents(port))
            time.sleep(3)
        query = {"query": {"term": {"message": "absent"}}}
        print(
            "_delete_by_query:",
            describe_response(send_request(port, "POST", "/logs/_delete_by_query", query, timeout=40)),
        )
        print(
            "_search:",
            describe_response(send_request(port, "POST", "/logs/_search?filter_path=hits.total", timeout=40)),
        )
        print("scroll after that search:", export_documents(port))
        expected = [2 * BULK_SIZE] * 3
        return outcomes == expected, f"three scrolls with {expected} hits", outcomes


run_main(run_test)
