"""An update keeps its value if the redaction's condition is false for the document that it changes, or is refused.

Trigger: its bulk first deletes the id through an alias, and creates it again by the index's name. The control names only the index.
"""

from typing import Any

from known_support import KnownCluster, require_success
from local_cluster import encode_bulk
from script_support import run_script

PROCESSORS = [{"remove": {"if": "ctx.service == 'auth'", "field": "token", "ignore_missing": True}}]


def update_recreated_document(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": PROCESSORS})
        settings = {"final_pipeline": "redact"}
        require_success(port, "PUT", "/events", {"settings": settings, "aliases": {"current": {}}})
        require_success(port, "PUT", "/events/_doc/1", {"service": "auth"})
        lines = [
            {"delete": {"_index": "events" if is_control else "current", "_id": "1"}},
            {"create": {"_id": "1"}},
            {"service": "web"},
            {"update": {"_id": "1"}},
            {"doc": {"token": "a"}},
        ]
        status = require_success(port, "POST", "/events/_bulk", encode_bulk(lines))["items"][2]["update"][
            "status"
        ]
        source = require_success(port, "GET", "/events/_source/1")
        print(f"the update returned {status}, and the document is {source}")
        return status == 200, "token" in source


run_script(update_recreated_document)
