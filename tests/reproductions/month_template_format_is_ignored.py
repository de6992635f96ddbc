"""A dynamic template whose `format` names `yyyy-MM` reads `2026-03` as a date (Q1, C9, W26).

Trigger: the format also has an ISO 8601 alternative. The control declares the field with the same format.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    field = {"type": "date", "format": "yyyy-MM||strict_date_optional_time"}
    mappings = {
        "dynamic_templates": [{"dates": {"match_mapping_type": "date", "mapping": field}}],
        "properties": {"period": field} if is_control else {},
    }
    client.create_index("bills", [{"period": "2026-01-02"}, {"period": "2026-03"}], mappings=mappings)
    recent_query = {"range": {"period": {"gte": "2026-02-01"}}}
    for query in ({"term": {"period": "2026-03"}}, recent_query):
        yield str(query), [1], client.list_ids("bills", {"query": query})
    deletion = {"query": {"bool": {"must_not": recent_query}}}
    client.send_request("POST", "/bills/_delete_by_query?refresh=true", deletion)
    yield "documents kept by the negated range", [1], client.list_ids("bills", {})


run_checks(list_checks)
