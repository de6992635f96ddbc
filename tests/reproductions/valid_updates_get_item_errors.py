"""An error on a bulk item is permanent.

Trigger: a bulk of 13 KB updates 200 documents of 1 MB. The control updates 90.
"""

import time
from typing import Any

from known_support import KnownCluster, index_documents, require_success
from local_cluster import encode_bulk
from script_support import run_script


def update_documents(port: int, ids: list[str] | range) -> list[Any]:
    """Returns the ids of the items that got an error."""
    body = encode_bulk(line for id in ids for line in ({"update": {"_id": str(id)}}, {"doc": {"seen": True}}))
    items = [item["update"] for item in require_success(port, "POST", "/logs/_bulk", body)["items"]]
    return [item["_id"] for item in items if "error" in item]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port, document_count = cluster.get_node("searcher").port, 90 if is_control else 200
        for start in range(0, document_count, 10):
            index_documents(
                port, "logs", {start + number: {"message": "abcdefghi " * 100_000} for number in range(10)}
            )
        time.sleep(12)
        failed_ids = update_documents(port, range(document_count))
        temporary_count = len(failed_ids) - len(update_documents(port, failed_ids)) if failed_ids else 0
        print(f"{len(failed_ids)} of {document_count} items got an error")
        return {"item errors that a retry did not get": 0}, {
            "item errors that a retry did not get": temporary_count
        }


if __name__ == "__main__":
    run_script(check_behaviour)
