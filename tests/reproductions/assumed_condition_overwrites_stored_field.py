"""An update overwrites a stored field that it does not name, through a processor whose condition is false for the document.

Trigger: `doc` lacks `owner`, which the condition reads. `--control` repeats the stored `owner` in `doc`.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

COPY = {"field": "user", "target_field": "owner"}
PROCESSORS = {
    "lowercase": COPY,
    "rename": COPY,
    "convert": COPY | {"type": "string"},
    "grok": {"field": "user", "patterns": ["%{WORD:owner}"]},
}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    for name, options in PROCESSORS.items():
        client.require_success(
            "PUT",
            f"/_ingest/pipeline/{name}",
            {"processors": [{name: options | {"if": "ctx.owner == null"}}]},
        )
        client.require_success("PUT", f"/{name}", {"settings": {"default_pipeline": name}})
        client.write_documents(name, [{"owner": "alice", "user": "alice"}])
        client.send_request(
            "POST",
            f"/{name}/_update/0",
            {"doc": {"user": "bob"} | ({"owner": "alice"} if is_control else {})},
        )
        yield f"owner after {name}", "alice", client.require_success("GET", f"/{name}/_source/0")["owner"]


run_checks(list_checks)
