"""A declared `text` field holds the words of a number's own text, so a deletion of one id keeps the others.

Trigger: the values are unquoted, and equal as 64-bit floats.

The control quotes the same values.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

VALUES = ["1.1", "1.10", "89014103211118510720", "89014103211118510721", "89014103211118510999"]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    literals = [f'"{value}"' if is_control else value for value in VALUES]
    client.create_index(
        "logs", [f'{{"value":{literal}}}' for literal in literals], {"value": {"type": "text"}}
    )
    for document_id, value in enumerate(VALUES):
        yield f"match {value}", [document_id], client.list_ids("logs", {"query": {"match": {"value": value}}})
    result = client.require_success(
        "POST", "/logs/_delete_by_query", {"query": {"match": {"value": VALUES[2]}}}
    )
    yield f"documents deleted for {VALUES[2]}", 1, result["deleted"]


run_checks(list_checks)
