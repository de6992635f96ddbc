"""`cross_fields` does not match the tokens of a date in another date.

Trigger: the query has a date and another word, and the date's field is undeclared. The control declares the field.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    properties = {"created": {"type": "date"}} if is_control else {}
    client.create_index("days", [{"created": "2026-04-01", "message": "error"}], properties)
    options = {
        "query": "2026-01-04 error",
        "fields": ["created", "message"],
        "type": "cross_fields",
        "operator": "and",
        "lenient": True,
    }
    yield "hits", [], client.list_ids("days", {"query": {"multi_match": options}})


run_checks(list_checks)
