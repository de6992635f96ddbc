"""`dunlin ingest` keeps the day of an `@timestamp` that fits the declared `format`.

Trigger: the format is `yyyy-dd-MM HH:mm:ss`, and `--time-zone` is set. 5 January is stored as 1 May, without a note.
The control omits `--time-zone`.
"""

from typing import Any

from clients_support import count_documents, encode_lines, get_api_port, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

MAPPINGS = {"properties": {"@timestamp": {"type": "date", "format": "yyyy-dd-MM HH:mm:ss"}}}
DAY_QUERY = {"range": {"@timestamp": {"gte": "20260105", "lt": "20260106", "format": "basic_date"}}}


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        assert send_with_retries(port, "PUT", "/app", {"mappings": MAPPINGS}).status == 200
        lines = encode_lines([{"@timestamp": "2026-05-01 08:00:00"}])
        ingest_content(
            cluster, "app", lines, *([] if is_control else ["--time-zone=+02:00"])
        ).check_returncode()
        return 1, count_documents(port, "app", DAY_QUERY)


run_script(compute_results)
