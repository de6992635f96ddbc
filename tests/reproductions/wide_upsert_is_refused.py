"""An upsert that needs no redaction is stored, however many keys it has.

Trigger: it lacks the condition's field, and it and the stored document have 1,100 keys. The control has 1,000.
"""

from typing import Any

from known_support import KnownCluster, require_success, send_until_answered
from script_support import run_script

PROCESSORS = [{"remove": {"if": "ctx.service == 'auth'", "field": "token", "ignore_missing": True}}]


def send_upsert(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": PROCESSORS})
        require_success(port, "PUT", "/events", {"settings": {"final_pipeline": "redact"}})
        fields = {f"key{number}": number for number in range(1_000 if is_control else 1_100)}
        require_success(port, "PUT", "/events/_doc/1", {"service": "web", **fields})
        update = {"doc": {"token": "a", **fields}, "doc_as_upsert": True}
        return 200, send_until_answered(port, "POST", "/events/_update/1", update).status


run_script(send_upsert)
