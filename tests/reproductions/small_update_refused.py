"""Small updates apply beside deletes of large documents.

Trigger: one bulk deletes 7,000 stored documents of 25 KB and updates 14 documents of 8 bytes. The control has no deletes.
"""

from typing import Any

from local_cluster import LocalCluster, send_with_retries
from script_support import run_script
from writes_support import require_status, send_bulk

DOCUMENT_COUNT = 7_000
SMALL_DOCUMENT_INTERVAL = 500


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("indexer")[0].port
        small_ids = []
        for start in range(0, DOCUMENT_COUNT, SMALL_DOCUMENT_INTERVAL):
            lines = []
            for number in range(start, start + SMALL_DOCUMENT_INTERVAL):
                lines += [
                    {"index": {"_index": "events", "_id": f"large-{number}"}},
                    {"text": "word " * 5_000},
                ]
            small_ids.append(f"small-{start}")
            lines += [{"index": {"_index": "events", "_id": small_ids[-1]}}, {"n": 0}]
            assert all(item["status"] == 201 for item in send_bulk(port, lines, "?refresh=true"))
        require_status(send_with_retries(port, "GET", "/events/_count"), 200)
        deletes = [
            {"delete": {"_index": "events", "_id": f"large-{number}"}} for number in range(DOCUMENT_COUNT)
        ]
        lines = [] if is_control else deletes
        for small_id in small_ids:
            lines += [{"update": {"_index": "events", "_id": small_id}}, {"doc": {"n": 1}}]
        errors = [item["error"] for item in send_bulk(port, lines) if "error" in item]
        print(errors[:1])
        return "0 refused updates", f"{len(errors)} refused updates"


run_script(check_behaviour)
