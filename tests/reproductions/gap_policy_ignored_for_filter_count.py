"""Pipelines skip empty buckets if `buckets_path` ends in a sub-aggregation's `_count`.

Trigger: a `date_histogram` with an empty bucket, a `filter` below it, and a pipeline on `errors>_count`
with the default `gap_policy`. The control has no empty bucket.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    hours = [0, 0, 1, 1, 1, 1] if is_control else [0, 0, 5, 5, 5, 5]
    documents = [{"@timestamp": f"2026-01-02T{hour:02}:00:00Z", "level": "error"} for hour in hours]
    client.create_index("logs", documents, {"level": {"type": "keyword"}})
    histogram = {
        "date_histogram": {"field": "@timestamp", "fixed_interval": "1h"},
        "aggs": {"errors": {"filter": {"term": {"level": "error"}}}},
    }
    for pipeline, expected in [("avg_bucket", 3.0), ("min_bucket", 2.0)]:
        body = {
            "size": 0,
            "aggs": {"hours": histogram, "result": {pipeline: {"buckets_path": "hours>errors>_count"}}},
        }
        actual = client.run_search("logs", body, lambda result: result["aggregations"]["result"]["value"])
        yield pipeline, expected, actual


run_checks(list_checks)
