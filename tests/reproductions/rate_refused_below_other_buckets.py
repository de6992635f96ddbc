"""`rate` must work anywhere below a `date_histogram`, and in a `composite` with one `date_histogram` source.

Elasticsearch documents both. Grafana sends the first if a panel groups by time and then by a term.
`--control` puts `rate` directly in the histogram.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

HISTOGRAM = {"date_histogram": {"field": "@timestamp", "fixed_interval": "2m"}}
RATE = {"aggs": {"rate": {"rate": {"unit": "minute"}}}}


def read_rate(body: dict[str, Any]) -> float:
    bucket = body["aggregations"]["outer"]["buckets"][0]
    return float((bucket["inner"]["buckets"][0] if "inner" in bucket else bucket)["rate"]["value"])


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, object, object]]:
    client.create_index("logs", [{"@timestamp": "2026-01-02T03:04:05Z", "host": "a"}] * 6)
    aggregations = {
        "below terms": HISTOGRAM | {"aggs": {"inner": {"terms": {"field": "host"}} | RATE}},
        "in composite": {"composite": {"sources": [{"time": HISTOGRAM}]}} | RATE,
    }
    for name, aggregation in ({"in histogram": HISTOGRAM | RATE} if is_control else aggregations).items():
        yield name, 3.0, client.run_search("logs", {"size": 0, "aggs": {"outer": aggregation}}, read_rate)


run_checks(list_checks)
