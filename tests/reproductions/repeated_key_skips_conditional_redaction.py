"""A conditional redaction runs on a line that repeats the key that its condition reads.

Trigger: the line has `"service":"auth"` twice. The control has it once.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    redaction = {"remove": {"if": "ctx.service == 'auth'", "field": "token", "ignore_missing": True}}
    client.require_success("PUT", "/_ingest/pipeline/redact", {"processors": [redaction]})
    client.require_success("PUT", "/events", {"settings": {"final_pipeline": "redact"}})
    line = b"{" + b'"service":"auth",' * (1 if is_control else 2) + b'"token":"secret"}'
    client.send_request("PUT", "/events/_doc/1", line)
    yield "the stored token", None, client.send_request("GET", "/events/_source/1").body.get("token")


run_checks(list_checks)
