"""A field that a dynamic template for numbers selects has no multi-field of a later template (docs/search.md).

Trigger: a query on `labels.*.keyword` compares the numbers of `labels.retries` as text, and a deletion removes them.
The control declares that field as its template would.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

TEXT_MAPPING = {"type": "text", "fields": {"keyword": {"type": "keyword"}}}
TEMPLATES = [
    {"integers": {"match_mapping_type": "long", "mapping": {"type": "long"}}},
    {"labels": {"path_match": "labels.*", "mapping": TEXT_MAPPING}},
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    properties = {"labels": {"properties": {"retries": {"type": "long"}}}} if is_control else {}
    documents = [{"labels": {"retries": 5}}, {"labels": {"retries": 200}}, {"labels": {"release": "41"}}]
    client.create_index(
        "jobs", documents, mappings={"dynamic_templates": TEMPLATES, "properties": properties}
    )
    body = {"query": {"query_string": {"query": r"labels.\*.keyword:>30"}}}
    yield "matching ids", [2], sorted(client.list_ids("jobs", body))
    client.require_success("POST", "/jobs/_delete_by_query?refresh=true", body)
    yield "ids after the deletion", [0, 1], sorted(client.list_ids("jobs", {}))


run_checks(list_checks)
