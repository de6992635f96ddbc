"""`ip_range` and `range` aggregations must not compare text in a field that is not of their type.

Trigger: `ip_range` on an undeclared or `keyword` field of addresses, or `range` on a `keyword` field of
numbers. Elasticsearch refuses these requests with a 400.

Either the true counts or a 400 pass. The control declares the fields as `ip` and `long`.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def read_bucket_counts(body: Any) -> list[int]:
    return [bucket["doc_count"] for bucket in body["aggregations"]["ranges"]["buckets"]]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [
        {"client": f"10.0.0.{host}", "peer": f"10.0.0.{host}", "size": str(host * 10)} for host in range(256)
    ]
    declared = {"client": {"type": "ip"}, "peer": {"type": "ip"}, "size": {"type": "long"}}
    keywords = {"peer": {"type": "keyword"}, "size": {"type": "keyword"}}
    client.create_index("logs", documents, declared if is_control else keywords)
    masks = [{"mask": "10.0.0.0/25"}, {"mask": "10.0.0.128/25"}]
    cases = [
        ("ip_range", "client", masks, [128, 128]),
        ("ip_range", "peer", masks, [128, 128]),
        ("range", "size", [{"to": 500}, {"from": 500}], [50, 206]),
    ]
    for aggregation_type, field, ranges, expected in cases:
        body = {"size": 0, "aggs": {"ranges": {aggregation_type: {"field": field, "ranges": ranges}}}}
        actual = client.run_search("logs", body, read_bucket_counts)
        is_refused = isinstance(actual, str) and actual.startswith("400") and not is_control
        yield f"{aggregation_type} on {field}", actual if is_refused else expected, actual


run_checks(list_checks)
