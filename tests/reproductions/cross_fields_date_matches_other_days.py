"""`cross_fields` with the operator `and` compares an undeclared date as a date (Q1).

Trigger: the query is `2026-01-04`. Its tokens match in any order, so it finds and deletes 1 April and 2 January at
03:04. The control declares the field.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    times = ["2026-01-04T10:00:00Z", "2026-01-04", "2026-04-01", "2026-01-02T03:04:05Z"]
    properties = {"created": {"type": "date"}} if is_control else {}
    client.create_index("days", [{"created": time} for time in times], properties)
    options = {
        "query": "2026-01-04",
        "fields": ["created", "updated"],
        "type": "cross_fields",
        "operator": "and",
    }
    body = {"query": {"multi_match": options}}
    yield "hits", [0, 1], client.list_ids("days", body | {"sort": "_doc"})
    client.require_success("POST", "/days/_delete_by_query?refresh=true", body)
    yield "documents after the deletion", [2, 3], client.list_ids("days", {"sort": "_doc"})
    texts = [{"created": "year 2026", "updated": "day 04 of month 01"}, {"created": "year 2026"}]
    client.create_index("texts", texts, {})
    yield "hits in text", [0], client.list_ids("texts", body)


run_checks(list_checks)
