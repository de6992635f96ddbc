"""A range that is valid for a declared field is not refused because another index lacks that field (Q1).

Trigger: `logs-*` also matches an index without the field, and the bound is `2026-1-5`.
Control: the search names only the index that declares the field.
"""

from typing import Any

from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

PROPERTIES = {"day": {"type": "date", "format": "yyyy-M-d"}, "release": {"type": "keyword"}}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port, results = cluster.list_running_nodes("searcher")[0].port, {}
        send_with_retries(port, "PUT", "/logs-a", {"mappings": {"properties": PROPERTIES}})
        send_with_retries(port, "PUT", "/logs-a/_doc/1?refresh=true", dict.fromkeys(PROPERTIES, "2026-1-6"))
        send_with_retries(port, "PUT", "/logs-b/_doc/1?refresh=true", {"message": "a"})
        for field in PROPERTIES:
            query = {"query": {"range": {field: {"gte": "2026-1-5"}}}}
            response = send_with_retries(port, "POST", f"/logs-{'a' if is_control else '*'}/_count", query)
            results[field] = (response.status, response.body.get("count"))
        return dict.fromkeys(PROPERTIES, (200, 1)), results


run_script(check_behaviour)
