"""An update is redacted and stored after a write of its id with an external version.

Trigger: both are in one bulk, and the id is new. The control's write has no version.
"""

# Expected failure: always

from typing import Any

from known_support import KnownCluster, require_success
from local_cluster import encode_bulk
from script_support import run_script

PROCESSORS = [{"remove": {"if": "ctx.service == 'auth'", "field": "token", "ignore_missing": True}}]


def list_item_statuses(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": PROCESSORS})
        require_success(port, "PUT", "/events", {"settings": {"final_pipeline": "redact"}})
        version = {} if is_control else {"version": 5, "version_type": "external"}
        lines = [
            {"index": {"_id": "1", **version}},
            {"service": "auth"},
            {"update": {"_id": "1"}},
            {"doc": {"token": "a"}},
        ]
        items = require_success(port, "POST", "/events/_bulk", encode_bulk(lines))["items"]
        return [201, 200], [result["status"] for item in items for result in item.values()]


run_script(list_item_statuses)
