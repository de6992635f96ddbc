"""A `bucket_script` must accept a number with a signed exponent, such as 1e-3. `--control` writes 0.001."""

from collections.abc import Iterator

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, object, object]]:
    client.create_index("logs", [{"host": "a", "took_ms": 2000}])
    script = "params.total * " + ("0.001" if is_control else "1e-3")
    metrics = {
        "total": {"sum": {"field": "took_ms"}},
        "seconds": {"bucket_script": {"buckets_path": {"total": "total"}, "script": script}},
    }
    body = {"size": 0, "aggs": {"hosts": {"terms": {"field": "host.keyword"}, "aggs": metrics}}}
    yield (
        script,
        2.0,
        client.run_search(
            "logs", body, lambda result: result["aggregations"]["hosts"]["buckets"][0]["seconds"]["value"]
        ),
    )


run_checks(list_checks)
