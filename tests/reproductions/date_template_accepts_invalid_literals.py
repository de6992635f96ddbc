"""A field with only dates in a dynamic template's format refuses a literal that is no date.

Trigger: `term`, `terms`, `match` or a bound has such a literal. The control declares the field with the same format.
The expected values are those of OpenSearch.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

FIELD = {"type": "date", "format": "dd.MM.yyyy||strict_date_optional_time"}
INVALID_QUERIES = [
    {"term": {"day": "32.01.2026"}},
    {"match": {"day": "2026-02-32"}},
    {"terms": {"day": ["02.01.2026", "undefined"]}},
    {"terms": {"day": ["02.01.2026", "03.13.2026"]}},
    {"range": {"day": {"lte": "zzz"}}},
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    mappings = {
        "dynamic_templates": [{"dates": {"match_mapping_type": "date", "mapping": FIELD}}],
        "properties": {"day": FIELD} if is_control else {},
    }
    documents = [{"day": day} for day in ("2026-01-01", "02.01.2026", "03.01.2026")]
    for number, query in enumerate(INVALID_QUERIES):
        index = f"days-{number}"
        client.create_index(index, documents, mappings=mappings)
        yield (
            f"the status of {query}",
            400,
            client.send_request("POST", f"/{index}/_search", {"query": query}).status,
        )
        deletion = {"query": {"bool": {"must_not": query}}}
        client.send_request("POST", f"/{index}/_delete_by_query?refresh=true", deletion)
        yield "documents kept by its negation", [0, 1, 2], client.list_ids(index, {"sort": "day"})
    client.create_index("iso", documents[:1], mappings=mappings)
    response = client.send_request("POST", "/iso/_search", {"query": INVALID_QUERIES[0]})
    yield "the status with only ISO 8601 dates", 400, response.status
    lenient_query = {"match": {"day": {"query": "32.01.2026", "lenient": True}}}
    yield "ids of a lenient query", [], client.list_ids("iso", {"query": lenient_query})
    client.create_index(
        "words", [{"tag": tag} for tag in ("stable", "02.01.2026", "32.01.2026")], mappings=mappings
    )
    yield (
        "ids in a field with words",
        [2],
        client.list_ids("words", {"query": {"match": {"tag": "32.01.2026"}}}),
    )
    client.create_index("math", documents, mappings=mappings)
    for bound, expected in [("03.01.2026||-1x", [0, 1, 2]), ("03.01.2026||-1d", [2])]:
        deletion = {"query": {"query_string": {"query": rf'd\*:[* TO "{bound}"]'}}}
        client.send_request("POST", "/math/_delete_by_query?refresh=true", deletion)
        yield f"documents kept after {bound}", expected, client.list_ids("math", {"sort": "day"})


run_checks(list_checks)
