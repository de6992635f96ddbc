"""A query on all fields applies the field's mapping options, or gets 400.

Trigger: the pattern `*` selects a field with `analyzer` or `null_value`, or the target of a `copy_to`.
The control has the pattern `val*`.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    cases: dict[str, tuple[dict[str, Any], dict[str, Any], str]] = {
        "analyzer": ({"value": {"type": "text", "analyzer": "english"}}, {"value": "running"}, "run"),
        "null_value": ({"value": {"type": "keyword", "null_value": "none"}}, {"value": None}, "none"),
        "copy_to": (
            {"value": {"type": "text"}, "user": {"type": "text", "copy_to": "value"}},
            {"user": "alice"},
            "alice",
        ),
    }
    for option, (properties, document, text) in cases.items():
        client.create_index(option, [document], properties)
        query = {"query_string": {"query": text, "fields": ["val*" if is_control else "*"]}}
        response = client.send_request("POST", f"/{option}/_count", {"query": query})
        yield f"{option} is applied or refused", True, response.status == 400 or response.body["count"] == 1


run_checks(list_checks)
