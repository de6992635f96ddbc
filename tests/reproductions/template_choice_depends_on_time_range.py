"""A field has the same dynamic template in every time range.

Trigger: a template for `double` precedes one to `keyword`, and a field's only number with a fraction is outside the
time range. The control declares the field. The expected values are those of OpenSearch.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

TEMPLATES = [
    {"floats": {"match_mapping_type": "double", "mapping": {"type": "float"}}},
    {"labels": {"path_match": "labels.*", "mapping": {"type": "keyword"}}},
]
TIME_RANGE = {"range": {"@timestamp": {"gte": "2026-01-02"}}}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [
        {"@timestamp": f"2026-01-0{day}T00:00:00Z", "labels": {"ratio": ratio, "port": port}}
        for day, ratio, port in [(1, 0.5, 80), (2, 2, 9), (3, 10, 443)]
    ]
    properties = {"labels.ratio": {"type": "float"}} if is_control else {}
    client.create_index(
        "logs", documents[:1], mappings={"dynamic_templates": TEMPLATES, "properties": properties}
    )
    client.write_documents("logs", documents[1:], first_id=1)
    for field, expected_ids, expected_values in [
        ("labels.ratio", [1, 2], [2, 10]),
        ("labels.port", [2, 1], ["443", "9"]),
    ]:
        yield (
            f"the order by {field}",
            expected_ids,
            client.list_ids("logs", {"query": TIME_RANGE, "sort": field}),
        )
        body = {"query": TIME_RANGE, "aggs": {"values": {"terms": {"field": field}}}}
        buckets = client.require_success("POST", "/logs/_search", body)["aggregations"]["values"]["buckets"]
        yield f"the terms of {field}", expected_values, [bucket["key"] for bucket in buckets]
        hits = client.require_success("POST", "/logs/_search", {"query": TIME_RANGE, "fields": [field]})[
            "hits"
        ]["hits"]
        yield f"`fields` of {field}", expected_values, sorted(hit["fields"][field][0] for hit in hits)
    query = {"bool": {"filter": [TIME_RANGE, {"range": {"labels.ratio": {"lt": 5}}}]}}
    result = client.require_success("POST", "/logs/_delete_by_query", {"query": query})
    yield "documents deleted below 5", 1, result["deleted"]


run_checks(list_checks)
