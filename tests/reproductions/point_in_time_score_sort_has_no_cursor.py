"""Hits of a point in time that is sorted by `_score` have `sort` values that end with `_shard_doc`.

Trigger: `"sort": ["_score"]`, where every hit has the same score.

With `--control` the sort is `["_score", "number"]`.
"""

from typing import Any

from local_cluster import LocalCluster, send_request
from reads_support import require_status, run_main, write_documents

DOCUMENT_COUNT = 100


def run_test(is_control: bool) -> tuple[bool, str, Any]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        write_documents(port, "logs", 0, DOCUMENT_COUNT)
        point_in_time_id = require_status(send_request(port, "POST", "/logs/_pit?keep_alive=1m"))["id"]
        body = {
            "pit": {"id": point_in_time_id},
            "size": 10,
            "sort": ["_score", "number"] if is_control else ["_score"],
        }
        ids, first_cursor = set(), None
        for page_number in range(DOCUMENT_COUNT):
            hits = require_status(send_request(port, "POST", "/_search", body))["hits"]["hits"]
            if not hits:
                break
            ids.update(hit["_id"] for hit in hits)
            first_cursor = hits[-1].get("sort") if page_number == 0 else first_cursor
            body["search_after"] = hits[-1].get("sort", [hits[-1]["_score"]])
        actual = f"sort values {first_cursor} on the first page, and {len(ids)} hits"
        return (
            len(ids) == DOCUMENT_COUNT,
            f"sort values that end with _shard_doc, and {DOCUMENT_COUNT} hits",
            actual,
        )


run_main(run_test)
