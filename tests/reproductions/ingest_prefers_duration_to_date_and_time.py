"""`dunlin ingest` dates a CSV row by its `date` and `time`, and not by a duration in nanoseconds.

Trigger: an `id` precedes `date` and `time`, and the first `response_time` is 1.5 s. The control omits `id`.
"""

# Expected failure: always

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

ROWS = ["date,time,response_time", "2026-01-02,03:04:05,1500000000", "2026-01-02,03:04:06,4000000"]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    prefixes = ["", "", ""] if is_control else ["id,", "1,", "2,"]
    with LocalCluster() as cluster:
        text = "".join(f"{prefix}{row}\n" for prefix, row in zip(prefixes, ROWS, strict=True))
        ingest_content(cluster, "logs", text).check_returncode()
        actual = [document["@timestamp"] for document in search_documents(get_api_port(cluster), "logs")]
    return ["2026-01-02T03:04:05Z", "2026-01-02T03:04:06Z"], actual


run_script(check_behaviour)
