"""An upsert is stored if a conditional `set` would give its field the value that it already has.

Trigger: the condition holds only for the stored document, and `doc` lacks the field of `copy_from`. The control has it.
"""

from typing import Any

from known_support import KnownCluster, require_success, send_until_answered
from script_support import run_script

PROCESSORS = [{"set": {"if": "ctx.service == 'auth'", "field": "owner", "copy_from": "user"}}]


def send_upsert(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": PROCESSORS})
        require_success(port, "PUT", "/events", {"settings": {"final_pipeline": "redact"}})
        require_success(port, "PUT", "/events/_doc/1", {"service": "auth", "user": "bob"})
        partial = {"owner": "bob", "count": 2, **({"user": "bob"} if is_control else {})}
        update = {"doc": partial, "doc_as_upsert": True}
        return 200, send_until_answered(port, "POST", "/events/_update/1", update).status


run_script(send_upsert)
