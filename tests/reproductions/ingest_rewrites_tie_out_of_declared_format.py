"""`dunlin ingest` stores each line whose `@timestamp` fits the declared `format`, at that time (L5, L9, W16).

Trigger: three lines have one `@timestamp` that starts with the year and is not RFC 3339.
Cause: `adjust_timestamp_value` (dunlin/src/ingest/records.rs) rewrites such a tie as RFC 3339, whatever the mapping says.
In the control the seconds differ.
"""

from typing import Any

from clients_support import count_documents, encode_lines, get_api_port, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

# The mapping of `@timestamp`, and 5 January 2026 in its format.
CASES = {
    "day-first": ({"format": "yyyy-dd-MM HH:mm:ss"}, "2026-05-01"),
}
DAY_QUERY = {"range": {"@timestamp": {"gte": "20260105", "lt": "20260106", "format": "basic_date"}}}


def compute_results(is_control: bool) -> tuple[Any, Any]:
    line_counts = {}
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for index, (options, day) in CASES.items():
            mappings = {"properties": {"@timestamp": {"type": "date", **options}}}
            assert send_with_retries(port, "PUT", f"/{index}", {"mappings": mappings}).status == 200
            lines = [{"@timestamp": f"{day} 08:00:0{number if is_control else 0}"} for number in range(3)]
            print(ingest_content(cluster, index, encode_lines(lines)).stderr, end="")
            line_counts[index] = count_documents(port, index, DAY_QUERY)
    return dict.fromkeys(CASES, 3), line_counts


run_script(compute_results)
