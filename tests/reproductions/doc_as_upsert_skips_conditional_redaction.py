"""An update with `doc_as_upsert` stores no value that a pipeline removes from the merged document.

Trigger: `doc` lacks `service`, which the condition reads and the stored document has. The control repeats it.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    redaction = {"remove": {"if": "ctx.service == 'auth'", "field": "token", "ignore_missing": True}}
    client.require_success("PUT", "/_ingest/pipeline/redact", {"processors": [redaction]})
    client.require_success("PUT", "/events", {"settings": {"final_pipeline": "redact"}})
    client.send_request("PUT", "/events/_doc/1", {"service": "auth"})
    document = {"token": "secret"} | ({"service": "auth"} if is_control else {})
    client.send_request("POST", "/events/_update/1", {"doc": document, "doc_as_upsert": True})
    yield "the stored document", {"service": "auth"}, client.require_success("GET", "/events/_source/1")


run_checks(list_checks)
