"""A scroll returns every hit of the snapshot and query with which it was opened (R9, R11).

Trigger: the query is `_index: current`, where `current` is an alias, and the alias moves to another index after the
first page. The scroll then ends early with status 200, although `hits.total` still has the full count.

`--control` leaves the alias unchanged.
"""

from typing import Any

from local_cluster import LocalCluster, encode_bulk, send_with_retries
from reads_support import require_status
from script_support import run_script

DOCUMENT_COUNT, PAGE_SIZE = 50, 10


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("indexer")[0].port

        def send_json(method: str, path: str, body: Any = None) -> Any:
            return require_status(send_with_retries(port, method, path, body))

        send_json("PUT", "/logs-1", {"aliases": {"current": {}}})
        send_json(
            "POST", "/current/_bulk", encode_bulk([{"index": {}}, {"message": "line"}] * DOCUMENT_COUNT)
        )
        page = send_json("POST", f"/logs-*/_search?scroll=1m&size={PAGE_SIZE}&q=_index:current")
        send_json("PUT", "/logs-2")
        if not is_control:
            actions = [
                {"remove": {"index": "logs-1", "alias": "current"}},
                {"add": {"index": "logs-2", "alias": "current"}},
            ]
            send_json("POST", "/_aliases", {"actions": actions})
        hit_count = 0
        while page["hits"]["hits"]:
            hit_count += len(page["hits"]["hits"])
            page = send_json("POST", "/_search/scroll", {"scroll_id": page["_scroll_id"], "scroll": "1m"})
    return (
        {"hit_count": DOCUMENT_COUNT, "total": DOCUMENT_COUNT},
        {"hit_count": hit_count, "total": page["hits"]["total"]["value"]},
    )


run_script(compute_results)
