"""An update with `doc_as_upsert` keeps a text that its pipeline removes only after parsing it.

Trigger: an earlier line of the id was parsed, so the stored document has `user`. The control's earlier line was not.
"""

from typing import Any

from known_support import KnownCluster, require_success
from script_support import run_script

PROCESSORS = [
    {"grok": {"field": "message", "patterns": ["^user=%{WORD:user}$"], "ignore_failure": True}},
    {"remove": {"if": "ctx.user != null", "field": "message"}},
]


def read_updated_message(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": PROCESSORS})
        require_success(port, "PUT", "/events", {"settings": {"final_pipeline": "redact"}})
        for message in ("started" if is_control else "user=bob", "disk full"):
            require_success(
                port, "POST", "/events/_update/1", {"doc": {"message": message}, "doc_as_upsert": True}
            )
        return "disk full", require_success(port, "GET", "/events/_source/1").get("message")


run_script(read_updated_message)
