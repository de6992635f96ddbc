"""A range of numbers reads a mixed field alike by name and through a pattern, also in a deletion.

Trigger: a dynamic template makes strings keywords, `status` holds numbers and the placeholders `-` and `N/A`, and the
query selects it as `stat*`.
Control: the query names the field.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    template = {"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}
    documents = [{"status": status} for status in (200, 503, "N/A", "-")]
    client.create_index("logs", documents, mappings={"dynamic_templates": [template]})
    field = "status" if is_control else "stat*"

    def create_body(comparison: str) -> dict[str, Any]:
        return {"query": {"query_string": {"query": f"{field}:{comparison}"}}}

    yield "hits of >=500", [1], client.list_ids("logs", {"sort": "_doc", **create_body(">=500")})
    client.require_success("POST", "/logs/_delete_by_query?refresh=true", create_body("<400"))
    yield "documents after the deletion of <400", [1, 2, 3], client.list_ids("logs", {"sort": "_doc"})


run_checks(list_checks)
