"""`dunlin ingest` keeps the day of an `@timestamp` that fits the declared `format`.

Trigger: `--time-format` under a format that also reads the rewritten ISO 8601 value with the day first.
5 January is stored as 1 May, without a note. The control omits the flag.
"""

from typing import Any

from clients_support import count_documents, encode_lines, get_api_port, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

# The declared format, the value and the flag.
CASES = {
    "override": ("yyyy-dd-MM'T'HH:mm:ss[XXX]", "2026-05-01T08:00:00", "--time-format=%Y-%d-%mT%H:%M:%S"),
}
DAY_QUERY = {"range": {"@timestamp": {"gte": "20260105", "lt": "20260106", "format": "basic_date"}}}


def compute_results(is_control: bool) -> tuple[Any, Any]:
    actual = {}
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for index, (date_format, value, flag) in CASES.items():
            mappings = {"properties": {"@timestamp": {"type": "date", "format": date_format}}}
            assert send_with_retries(port, "PUT", f"/{index}", {"mappings": mappings}).status == 200
            lines = encode_lines([{"@timestamp": value}])
            ingest_content(cluster, index, lines, *([] if is_control else [flag])).check_returncode()
            actual[index] = count_documents(port, index, DAY_QUERY)
    return dict.fromkeys(CASES, 1), actual


run_script(compute_results)
