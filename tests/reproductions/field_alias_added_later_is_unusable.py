"""A field alias that is added to an existing mapping can be searched.

Trigger: `PUT /{index}/_mapping` with only `{"type": "alias", "path": "level"}`, where the index already
declares `level`.

The control repeats the declaration of the target in the body that declares the alias.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    target = {"level": {"type": "keyword"}}
    alias = {"severity": {"type": "alias", "path": "level"}} | (target if is_control else {})
    documents, body = [{"level": "info"}, {"level": "error"}], {"query": {"term": {"severity": "error"}}}
    client.create_index("updated", documents, target)
    client.require_success("PUT", "/updated/_mapping", {"properties": alias})
    yield "alias from a mapping update", [1], client.list_ids("updated", body)


run_checks(list_checks)
