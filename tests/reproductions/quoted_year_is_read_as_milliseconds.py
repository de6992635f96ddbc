"""A deletion by a date range keeps a document whose date, as `fields` returns it, is outside the range.

Trigger: a declared `date` field holds "2026". It is a year, not 2,026 ms after the epoch.
Control: the value is "2026-01-01".
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [{"created": "2026-01-01" if is_control else "2026"}]
    client.create_index("logs", documents, {"created": {"type": "date"}})
    hit = client.require_success("POST", "/logs/_search", {"fields": ["created"]})["hits"]["hits"][0]
    yield "fields", ["2026-01-01T00:00:00.000Z"], hit["fields"]["created"]
    body = {"query": {"range": {"created": {"lt": "2000-01-01"}}}}
    yield "deleted count", 0, client.require_success("POST", "/logs/_delete_by_query", body)["deleted"]


run_checks(list_checks)
