"""An undeclared `.keyword` "also holds the text of numbers, booleans and dates" (docs/search.md), however it is read.

Trigger: the value is unquoted, and is read through a field pattern, `fields` or `collapse`.

The control quotes the value.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def create_body(text: str) -> dict[str, Any]:
    return {"query": {"query_string": {"query": text}}}


def read_first_fields(body: Any) -> Any:
    return body["hits"]["hits"][0].get("fields")


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    statuses, field = ["404" if is_control else 404, "404", "200"], "http.status.keyword"
    client.create_index("logs", [{"http": {"status": status}} for status in statuses])
    for text in (f"{field}:404", "http.*.keyword:404"):
        yield text, [0, 1], sorted(client.list_ids("logs", create_body(text)))
    for body in ({"fields": [field]}, {"collapse": {"field": field}}):
        yield str(body), {field: ["404"]}, client.run_search("logs", body, read_first_fields)
    result = client.require_success("POST", "/logs/_delete_by_query", create_body("NOT http.*.keyword:404"))
    yield "documents deleted for NOT http.*.keyword:404", 1, result["deleted"]


run_checks(list_checks)
