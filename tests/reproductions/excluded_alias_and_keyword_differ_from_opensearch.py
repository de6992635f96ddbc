"""As in OpenSearch 3.5, `-ALIAS` excludes no index, and a declared field has no implicit `.keyword`.

Trigger: those two names. The control excludes nothing, and uses `.raw`.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    properties = {"user": {"type": "text"}, "level": {"type": "keyword"}}
    client.create_index("logs", [{"user": "alice", "level": "info"}], properties)
    client.require_success("PUT", "/logs/_alias/current")
    yield "an excluded alias", [0], client.list_ids("logs*" if is_control else "logs*,-current", {})
    suffix = "raw" if is_control else "keyword"
    for field, value in {f"user.{suffix}": "alice", f"level.{suffix}": "info"}.items():
        yield f"a term on {field}", [], client.list_ids("logs", {"query": {"term": {field: value}}})


run_checks(list_checks)
