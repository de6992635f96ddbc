"""An undeclared `.keyword` holds the text of an unquoted number, also through a pattern that ends with `*`.

Trigger: `status.*` selects `status.keyword` but not `status`. In `fields`, a later pattern also selects a named field.
The control quotes the value.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def create_body(text: str) -> dict[str, Any]:
    return {"query": {"query_string": {"query": text}}}


def read_first_keyword(body: Any) -> Any:
    return body["hits"]["hits"][0].get("fields", {}).get("status.keyword")


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index(
        "logs", [{"status": status} for status in ["404" if is_control else 404, "404", "200"]]
    )
    for text in ("status.keyword:404", "status.*:404"):
        yield text, [0, 1], sorted(client.list_ids("logs", create_body(text)))
    for fields in (["status.*"], ["*", "status.keyword"], ["status.keyword", "*"]):
        yield f"fields {fields}", ["404"], client.run_search("logs", {"fields": fields}, read_first_keyword)
    result = client.require_success("POST", "/logs/_delete_by_query", create_body("NOT status.*:404"))
    yield "documents deleted for NOT status.*:404", 1, result["deleted"]


run_checks(list_checks)
