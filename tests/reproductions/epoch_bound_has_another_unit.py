"""An epoch number means the same in a request as in a document's `@timestamp`, and a deletion refuses an ambiguous one.

Trigger: the numbers are seconds, microseconds or nanoseconds. The control uses milliseconds.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

SECONDS = [1_767_225_600 + day * 86_400 for day in range(4)]
DECLARATIONS = {
    "undeclared": {},
    "default": {"@timestamp": {"type": "date", "format": "strict_date_optional_time||epoch_millis"}},
    "custom": {"@timestamp": {"type": "date", "format": "dd.MM.yyyy"}},
}
Checks = Iterator[tuple[str, Any, Any]]


def check_index(client: SearchClient, index: str, times: list[int]) -> Checks:
    for query, expected_ids in [
        ({"range": {"@timestamp": {"gte": times[1], "lte": times[2]}}}, [1, 2]),
        ({"range": {"@timestamp": {"gte": f"{times[1]}||+1d"}}}, [2, 3]),
        ({"bool": {"must_not": {"range": {"@timestamp": {"gt": str(times[0])}}}}}, [0]),
        ({"terms": {"@timestamp": [times[0], times[3]]}}, [0, 3]),
        ({"query_string": {"query": f"@timestamp:>{times[2]}"}}, [3]),
    ]:
        yield (
            f"{index}: {query}",
            expected_ids,
            client.list_ids(index, {"query": query, "sort": "@timestamp"}),
        )
    yield (
        f"{index}: cursor",
        [2, 3],
        client.list_ids(index, {"sort": "@timestamp", "search_after": [times[1]]}),
    )

    bounds = {"min": times[1], "max": times[3]}
    aggregations = {
        "days": {"date_histogram": {"field": "@timestamp", "fixed_interval": "1d", "hard_bounds": bounds}},
        "range": {"date_range": {"field": "@timestamp", "ranges": [{"from": times[1], "to": times[3]}]}},
    }
    result = client.require_success("POST", f"/{index}/_search", {"aggs": aggregations})["aggregations"]
    keys, bucket = [bucket["key"] for bucket in result["days"]["buckets"]], result["range"]["buckets"][0]
    yield f"{index}: hard_bounds", [second * 1000 for second in SECONDS[1:3]], keys
    yield f"{index}: date_range", (SECONDS[1] * 1000, 2), (bucket["from"], bucket["doc_count"])

    for bound, expected in [(20260103, (400, None)), (32503680000000, (400, None)), (times[2], (200, 1))]:
        body = {"query": {"range": {"@timestamp": {"gt": bound}}}}
        response = client.send_request("POST", f"/{index}/_delete_by_query", body)
        yield f"{index}: deletion above {bound}", expected, (response.status, response.body.get("deleted"))


def list_checks(client: SearchClient, is_control: bool) -> Checks:
    for units_per_second in [10**3] if is_control else [1, 10**6, 10**9]:
        times = [second * units_per_second for second in SECONDS]
        for name, properties in DECLARATIONS.items():
            index = f"{name}-{units_per_second}"
            client.create_index(index, [{"@timestamp": time} for time in times], properties)
            yield from check_index(client, index, times)

    # The sort values of these lines are milliseconds with the magnitude of seconds or microseconds.
    dates = ["1970-01-10", "1970-01-20", "2026-01-01", "3000-01-01", "3000-01-02"]
    client.create_index("extremes", [{"@timestamp": date} for date in dates])
    expected_pages = [f"extremes/{number}" for number in range(len(dates))]
    yield "pages of extreme dates", expected_pages, client.list_paged_ids("extremes", ["@timestamp"], 1)


run_checks(list_checks)
