"""A `match` of several words finds a value that equals one of them, and its negation does not delete it (Q1, W26).

Trigger: one word of `release:(stable 2026-01-02)` is a date, and the undeclared field holds both words and dates.
The control declares the field as text, the type that OpenSearch and `_field_caps` give it.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [{"release": text} for text in ("nightly", "stable", "2026-01-02", "2025-03-04")]
    client.create_index("builds", documents, {"release": {"type": "text"}} if is_control else {})
    for query in (
        {"match": {"release": "stable 2026-01-02"}},
        {"query_string": {"query": "stable 2026-01-02"}},
    ):
        yield str(query), [1, 2], client.list_ids("builds", {"query": query, "sort": "_doc"})
    lines = [{"release": text, "message": "failed"} for text in ("stable", 7, "2026-01-02")]
    client.create_index("mixed", lines, {"release": {"type": "text"}} if is_control else {})
    for fields in (["release", "message"], ["*"]):
        for text, options in [
            ("2026-01-02 failed", {"type": "cross_fields", "operator": "and"}),
            ("2026-01-02 x", {}),
        ]:
            query = {"multi_match": {"query": text, "fields": fields} | options}
            yield str(query), [2], client.list_ids("mixed", {"query": query})
    deletion = {"query": {"query_string": {"query": "NOT release:(stable 2026-01-02)"}}}
    client.require_success("POST", "/builds/_delete_by_query?refresh=true", deletion)
    yield "documents kept by the negation", [1, 2], client.list_ids("builds", {"sort": "_doc"})


run_checks(list_checks)
