"""An acknowledged index deletion and alias change decide every later request on every node (C1).

Trigger: the index `audit` is replaced by an alias of the same name on `logs-audit`, through another node. A node that
once used the index then runs `_delete_by_query` on `logs-*` with `must_not: {term: {_index: audit}}`, and deletes the
documents that the query excludes. A search for `_index: audit` on that node finds nothing.

`--control` deletes the index through the node that later runs the query, which drops its cached entry.
"""

import time
from typing import Any

from local_cluster import LocalCluster, encode_bulk, send_with_retries
from reads_support import require_status
from script_support import run_script

DOCUMENT_COUNT = 10


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        query_port = cluster.list_running_nodes("searcher")[0].port
        admin_port = query_port if is_control else cluster.list_running_nodes("indexer")[0].port

        def send_json(port: int, method: str, path: str, body: Any = None) -> Any:
            return require_status(send_with_retries(port, method, path, body))

        bulk = encode_bulk([{"index": {}}, {"message": "line"}] * DOCUMENT_COUNT)
        for index_name in ("audit", "logs-audit", "logs-debug"):
            send_json(query_port, "POST", f"/{index_name}/_bulk?refresh=true", bulk)
        send_json(admin_port, "DELETE", "/audit")
        send_json(admin_port, "PUT", "/logs-audit/_alias/audit")
        time.sleep(6)

        clause = {"term": {"_index": "audit"}}
        match_count = send_json(query_port, "POST", "/logs-*/_count", {"query": clause})["count"]
        deletion = {"query": {"bool": {"must_not": clause}}}
        send_json(query_port, "POST", "/logs-*/_delete_by_query?refresh=true", deletion)
        remaining_count = send_json(admin_port, "GET", "/logs-audit/_count")["count"]
    return (
        {"match_count": DOCUMENT_COUNT, "remaining_count": DOCUMENT_COUNT},
        {"match_count": match_count, "remaining_count": remaining_count},
    )


run_script(compute_results)
