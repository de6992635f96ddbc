"""An undeclared field is searched as in Elasticsearch, which gives it the type of its first value.

The control declares the fields.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

DAY_MAPPING = {"type": "date", "format": "yyyy-MM-dd||dd.MM.yyyy"}
TEMPLATES = [
    {"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}},
    {"dates": {"match_mapping_type": "date", "mapping": DAY_MAPPING}},
]
PROPERTIES = {
    "label": {"type": "keyword"},
    "hour": {"type": "keyword"},
    "day": DAY_MAPPING,
    "size": {"type": "long"},
}
DOCUMENTS = [
    {"label": "none", "hour": "2026-01-02-13", "day": "2026-01-02", "size": 5},
    {"label": "2026-01-02", "hour": "2026-01-02-23", "day": "03.01.2026", "size": "40"},
    {"label": "2026-01-02T03:04:05Z", "hour": "2026-01-03-01", "size": 5},
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    properties = PROPERTIES if is_control else {}
    client.create_index(
        "logs", DOCUMENTS, mappings={"dynamic_templates": TEMPLATES, "properties": properties}
    )
    yield "a date among keywords", [1], client.list_ids("logs", {"query": {"term": {"label": "2026-01-02"}}})
    yield "a sort by hourly names", [0, 1, 2], client.list_ids("logs", {"sort": "hour"})
    yield "a template's format", [1], client.list_ids("logs", {"query": {"term": {"day": "2026-01-03"}}})

    client.create_index("mixed", DOCUMENTS, properties)
    yield (
        "a number in a longer text",
        [],
        client.list_ids("mixed", {"query": {"multi_match": {"query": "GET 40"}}}),
    )

    client.create_index("declared", [{"size": 5}], PROPERTIES)
    client.create_index("empty", [{}], properties)
    search = {"aggs": {"sizes": {"terms": {"field": "size", "missing": "5"}}}}
    result = client.require_success("POST", "/declared,empty/_search", search)
    yield "a quoted `missing`", [5], [bucket["key"] for bucket in result["aggregations"]["sizes"]["buckets"]]


run_checks(list_checks)
