"""`percentile_ranks` must stay accurate above 500 values.

Trigger: over 500 values, many of them near a threshold, in a wide range.
For example, 30% of requests time out at 30,001 to 30,019 ms, and the search asks for the
share below 30,050 ms.

A rank within 2 percentage points passes. The control has 400 values with the same distribution.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

TOLERANCE_POINTS = 2


def compute_rank(values: list[int], threshold: int) -> float:
    return 50 * sum((value < threshold) + (value <= threshold) for value in values) / len(values)


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    count = 400 if is_control else 2000
    timeouts = [30_001 + step % 19 if step % 10 < 3 else 20 + step % 880 for step in range(count)] + [31_000]
    latencies = [990 + step % 21 for step in range(count)] + [0]
    for index_name, values, threshold in [("timeouts", timeouts, 30_050), ("latencies", latencies, 995)]:
        client.create_index(index_name, [{"took": value} for value in values])
        body = {"size": 0, "aggs": {"ranks": {"percentile_ranks": {"field": "took", "values": [threshold]}}}}
        result = client.require_success("POST", f"/{index_name}/_search", body)
        actual = round(result["aggregations"]["ranks"]["values"][f"{threshold}.0"], 1)
        expected = round(compute_rank(values, threshold), 1)
        is_close = abs(actual - expected) <= TOLERANCE_POINTS
        yield f"rank of {threshold} in {index_name}", actual if is_close else expected, actual


run_checks(list_checks)
