"""The items of an id are applied in the order of their bulk, so a final delete leaves no document.

Trigger: the deletes name an alias, and the redacted upsert between them names the index. The control names only the index.
"""

from typing import Any

from known_support import KnownCluster, require_success, send_until_answered
from local_cluster import encode_bulk
from script_support import run_script

PROCESSORS = [{"remove": {"if": "ctx.service == 'auth'", "field": "token", "ignore_missing": True}}]


def apply_upsert_between_deletes(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": PROCESSORS})
        settings = {"final_pipeline": "redact"}
        require_success(port, "PUT", "/events", {"settings": settings, "aliases": {"current": {}}})
        require_success(port, "PUT", "/events/_doc/1", {"service": "auth"})
        delete = {"delete": {"_index": "events" if is_control else "current", "_id": "1"}}
        lines = [delete, {"update": {"_id": "1"}}, {"doc": {"token": "a"}, "doc_as_upsert": True}, delete]
        items = require_success(port, "POST", "/events/_bulk", encode_bulk(lines))["items"]
        statuses = [result["status"] for item in items for result in item.values()]
        return ([200, 201, 200], 404), (statuses, send_until_answered(port, "GET", "/events/_doc/1").status)


run_script(apply_upsert_between_deletes)
