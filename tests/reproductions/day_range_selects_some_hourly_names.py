"""A range on keywords such as `2026-01-02-21` treats all hours of a day alike (Q1, C9).

Trigger: the bounds are days, and a dynamic template makes the field a keyword. The hours 00 to 18 must not be
read as UTC offsets.
The control declares the field.
"""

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
    query = {"range": {"hour": {"lte": "2026-01-02"}}}
    yield "keywords up to the day's text", [], client.list_ids("hours", {"query": query})
    client.create_index("mornings", [{"hour": "2026-01-02-09"}], mappings=mappings)
    fields = client.require_success("GET", "/mornings/_field_caps?fields=hour")["fields"]
    yield "the type without an hour above 18", ["keyword"], list(fields["hour"])
    deletion = {"query": {"bool": {"must_not": {"range": {"hour": {"gte": "2025-01-02||+1d"}}}}}}
    client.send_request("POST", "/mornings/_delete_by_query?refresh=true", deletion)
    yield "documents kept by a negated range with date math", [0], client.list_ids("mornings", {})


run_checks(list_checks)
