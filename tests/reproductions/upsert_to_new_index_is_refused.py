"""An upsert with the URL's `pipeline` creates its index.

Trigger: the index does not exist, so no get confirms the redaction's condition. The control creates it first.
"""

from typing import Any

from known_support import KnownCluster, require_success
from local_cluster import encode_bulk
from script_support import run_script

PROCESSORS = [{"remove": {"if": "ctx.service == 'auth'", "field": "token", "ignore_missing": True}}]


def list_upsert_statuses(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": PROCESSORS})
        if is_control:
            require_success(port, "PUT", "/events")
        lines = [
            {"update": {"_id": "1"}},
            {"doc": {"token": "a"}, "doc_as_upsert": True},
            {"update": {"_id": "2"}},
            {"doc": {"token": "a"}, "upsert": {"service": "web"}},
        ]
        items = require_success(port, "POST", "/events/_bulk?pipeline=redact", encode_bulk(lines))["items"]
        return [201, 201], [item["update"]["status"] for item in items]


run_script(list_upsert_statuses)
