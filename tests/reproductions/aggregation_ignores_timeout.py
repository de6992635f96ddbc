"""An aggregation on one large document ends at its `timeout=1s`, and blocks no other search.

Trigger: a `sum` below two nested histograms, on one document with 500,000 numbers.
With --control there is one histogram with 5 buckets.
"""

from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, check_isolation, require_success, run_check

SEARCH_PATH = "/acme-logs/_search?size=0&timeout=1s&filter_path=took"


def nest_histograms(port: int) -> tuple[str, str, dict[str, Any]]:
    require_success(port, ADMINISTRATOR, "PUT", "/acme-logs/_doc/1?refresh=true", {"v": list(range(500_000))})
    aggregation = {"sum": {"field": "v"}}
    for interval in [100_000] if IS_CONTROL else [1000, 100]:
        aggregation = {"histogram": {"field": "v", "interval": interval}, "aggs": {"a": aggregation}}
    return "POST", SEARCH_PATH, {"aggs": {"a": aggregation}}


run_check(lambda: check_isolation([nest_histograms], ["read"], timeout=30))
