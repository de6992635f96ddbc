"""`_delete_by_query` with a misspelled date bound on an undeclared date field deletes nothing.

Trigger: `{"range": {"created": {"lt": "now-30days"}}}`, where every `created` is an ISO 8601 time of
today. `--control` sends valid bounds.
"""

from datetime import UTC, datetime
from typing import Any

from local_cluster import encode_bulk
from semantics_support import IS_CONTROL, count_documents, require_success, run_check, send_with_retries

INVALID_RANGES = [{"lt": "now-30days"}, {"lt": "now-1Y", "time_zone": "+01:00"}, {"lt": "2020-02-30"}]
VALID_RANGES = [{"lt": "now-30d"}, {"lt": "now-1y", "time_zone": "+01:00"}, {"lt": "2020-02-28"}]


def check_ranges(ports: list[int]) -> tuple[Any, Any]:
    document = {"created": datetime.now(UTC).isoformat(timespec="seconds")}
    remaining_counts = []
    for number, bounds in enumerate(VALID_RANGES if IS_CONTROL else INVALID_RANGES):
        index = f"events-{number}"
        require_success(ports[0], "POST", f"/{index}/_bulk", encode_bulk([{"index": {}}, document] * 10))
        body = {"query": {"range": {"created": bounds}}}
        response = send_with_retries(ports[0], "POST", f"/{index}/_delete_by_query", body)
        remaining_counts.append(count_documents(ports[0], index))
        print(f"{bounds} returned {response.status}, and {remaining_counts[-1]} of 10 documents remain")
    return [10, 10, 10], remaining_counts


run_check(check_ranges)
