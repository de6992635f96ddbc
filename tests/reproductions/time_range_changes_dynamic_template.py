"""Adding a time range to a query never adds a hit (C9, Q1, W26).

Trigger: the time range excludes the value that selects the field's dynamic template. Floats are then compared as
keywords, keywords are truncated to `long`, and a deletion removes documents that the query without the range keeps.
The control's range includes every document. The expected values are those of OpenSearch.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

# The first template's JSON type and field type, the second's field type, the values, and a query for only the last value.
CASES = [
    ("double", "float", "keyword", [0.5, 10, 2], {"range": {"labels.value": {"gt": 1, "lt": 5}}}),
    ("string", "keyword", "long", ["none", 6.5, 6], {"term": {"labels.value": 6}}),
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    for json_type, first_type, second_type, values, query in CASES:
        templates = [
            {"by_type": {"match_mapping_type": json_type, "mapping": {"type": first_type}}},
            {"by_path": {"path_match": "labels.*", "mapping": {"type": second_type}}},
        ]
        documents = [
            {"@timestamp": f"2026-01-0{day}T00:00:00Z", "labels": {"value": value}}
            for day, value in enumerate(values, 1)
        ]
        client.create_index(json_type, documents, mappings={"dynamic_templates": templates})
        time_range = {"range": {"@timestamp": {"gte": "2026-01-01" if is_control else "2026-01-02"}}}
        body = {"query": {"bool": {"filter": [query, time_range]}}}
        yield f"ids of {query} in {values}", [2], sorted(client.list_ids(json_type, body))
        result = client.require_success("POST", f"/{json_type}/_delete_by_query", body)
        yield "deleted documents", 1, result["deleted"]


run_checks(list_checks)
