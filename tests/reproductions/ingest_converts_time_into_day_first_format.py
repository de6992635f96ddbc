"""`dunlin ingest` keeps the day of an `@timestamp` that fits the declared `format` (docs/command-line.md).

Trigger: `--time-zone` rewrites a month-first value with slashes as ISO 8601, which the other declared format reads
day-first. 5 January is stored as 1 May. The control omits the flag.
"""

from typing import Any

from clients_support import count_documents, encode_lines, get_api_port, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

DATE_FORMAT = "yyyy-dd-MM'T'HH:mm:ss[.SSS][XXX]||yyyy/MM/dd HH:mm:ss"
DAY_QUERY = {"range": {"@timestamp": {"gte": "20260105", "lt": "20260106", "format": "basic_date"}}}


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        mappings = {"properties": {"@timestamp": {"type": "date", "format": DATE_FORMAT}}}
        assert send_with_retries(port, "PUT", "/logs", {"mappings": mappings}).status == 200
        lines = encode_lines([{"@timestamp": "2026/01/05 08:00:00"}])
        ingest_content(
            cluster, "logs", lines, *([] if is_control else ["--time-zone=+02:00"])
        ).check_returncode()
        return 1, count_documents(port, "logs", DAY_QUERY)


run_script(compute_results)
