"""`dunlin ingest --time-zone` converts an `@timestamp` without an offset, or reports that it did not.

Trigger: a value with slashes and no seconds, such as `2026/01/02 09:04`.

`--control` adds the seconds.
"""

from typing import Any

from clients_support import count_documents, encode_lines, get_api_port, ingest_content
from local_cluster import LocalCluster
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    content = encode_lines([{"@timestamp": "2026/01/02 09:04:00" if is_control else "2026/01/02 09:04"}])
    with LocalCluster() as cluster:
        result = ingest_content(cluster, "logs", content, "--time-zone=Asia/Tokyo")
        result.check_returncode()
        query = {"term": {"@timestamp": "2026-01-02T00:04:00Z"}}
        match_count = count_documents(get_api_port(cluster), "logs", query)
    print(f"match_count={match_count}, stderr={result.stderr!r}")
    return True, match_count == 1 or "--time-zone" in result.stderr


run_script(compute_results)
