"""`max_bucket` and `min_bucket` work over `rare_terms`. The control uses `terms`."""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index(
        "logs", [{"host": "h1", "took": 5}, {"host": "h2", "took": 9}], {"host": {"type": "keyword"}}
    )
    hosts = {
        "terms" if is_control else "rare_terms": {"field": "host"},
        "aggs": {"took": {"max": {"field": "took"}}},
    }
    for pipeline, expected in [("max_bucket", ["h2"]), ("min_bucket", ["h1"])]:
        body = {"size": 0, "aggs": {"hosts": hosts, "extreme": {pipeline: {"buckets_path": "hosts>took"}}}}
        actual = client.run_search("logs", body, lambda result: result["aggregations"]["extreme"]["keys"])
        yield f"keys of {pipeline}", expected, actual


run_checks(list_checks)
