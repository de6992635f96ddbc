"""A number in one index does not change the type of a field in another index (C9, Q1, W26).

Trigger: `strings_as_keyword` precedes a template from `*_at` to `date`. `logs-racks` has only words in `stored_at`, and
`logs-jobs` has one number there. A search of both reads every word as absent, and a deletion removes those documents.
The control renames the field in `logs-jobs`. The expected values are those of OpenSearch.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

TEMPLATES = [
    {"strings_as_keyword": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}},
    {"times": {"match": "*_at", "mapping": {"type": "date"}}},
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    mappings = {"dynamic_templates": TEMPLATES}
    client.create_index("logs-racks", [{"stored_at": "rack-1"}, {"stored_at": "rack-2"}], mappings=mappings)
    client.create_index(
        "logs-jobs", [{"done_at" if is_control else "stored_at": 1_767_323_045_000}], mappings=mappings
    )
    yield "ids of rack-1", [0], client.list_ids("logs-*", {"query": {"query_string": {"query": "rack-1"}}})
    body = {"query": {"bool": {"must_not": {"exists": {"field": "stored_at"}}}}}
    client.require_success("POST", "/logs-*/_delete_by_query?refresh=true", body)
    yield (
        "ids after deleting the documents without stored_at",
        [0, 1],
        sorted(client.list_ids("logs-racks", {})),
    )
    body = {"query": {"range": {"stored_at": {"gte": "2026-01-01", "lt": "2027-01-01"}}}}
    yield "ids of dates", [] if is_control else [0], client.list_ids("logs-*", body)
    documents = [{"stored_at": "rack-1"}, {"stored_at": 1_767_323_045_000}]
    client.create_index("both", documents, mappings=mappings)
    yield (
        "ids of a word beside a number",
        [0],
        client.list_ids("both", {"query": {"term": {"stored_at": "rack-1"}}}),
    )
    body = {"query": {"bool": {"must_not": {"range": {"stored_at": {"gte": "1000"}}}}}}
    client.send_request("POST", "/both/_delete_by_query?refresh=true", body)
    yield "ids kept by a negated range", [0, 1], sorted(client.list_ids("both", {}))


run_checks(list_checks)
