"""A range on keywords such as `2026-01-02-21` treats all hours of a day alike (Q1, C9).

Trigger: the bounds are days, and a dynamic template makes the field a keyword. Only the hours 00 to 18 are read as
dates with a UTC offset, so the others never match.
The control declares the field.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    keyword = {"type": "keyword"}
    templates = [{"strings": {"match_mapping_type": "string", "mapping": keyword}}]
    mappings = {"dynamic_templates": templates, "properties": {"hour": keyword} if is_control else {}}
    client.create_index("hours", [{"hour": f"2026-01-02-{hour:02}"} for hour in range(24)], mappings=mappings)
    query = {"range": {"hour": {"gte": "2026-01-02", "lt": "2026-01-03"}}}
    yield "hours of the day", list(range(24)), client.list_ids("hours", {"query": query, "sort": "_doc"})


run_checks(list_checks)
