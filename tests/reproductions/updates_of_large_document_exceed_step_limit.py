"""A bulk of 1,000 small upserts of one document is stored.

Trigger: the document has 1 MB, and is parsed again for each upsert. The control's document has 1 KB.
"""

from typing import Any

from known_support import KnownCluster, require_success, send_until_answered
from local_cluster import encode_bulk
from script_support import run_script

PROCESSORS = [{"remove": {"if": "ctx.service == 'auth'", "field": "token", "ignore_missing": True}}]


def send_upserts(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": PROCESSORS})
        require_success(port, "PUT", "/events", {"settings": {"final_pipeline": "redact"}})
        text = "a" * (1_000 if is_control else 1_000_000)
        require_success(port, "PUT", "/events/_doc/1", {"service": "web", "text": text})
        lines = [{"update": {"_id": "1"}}, {"doc": {"token": "a"}, "doc_as_upsert": True}] * 1_000
        return 200, send_until_answered(port, "POST", "/events/_bulk", encode_bulk(lines)).status


run_script(send_upserts)
