"""`dunlin search --context` prints only lines of the match's host (L11).

Trigger: a service names its host in `meta.host`, and shares the index with one that uses `hostname` and writes twice
as many lines. In the control both use `meta.host`.
"""

from typing import Any

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    other_host = {"meta": {"host": "web-2"}} if is_control else {"hostname": "web-2"}
    records = [
        {"time": f"2026-01-05T08:00:{number:02}Z", "number": number}
        | (other_host if number % 3 else {"meta": {"host": "web-1"}})
        for number in range(30)
    ]
    records[15]["msg"] = "delivery failed"
    with LocalCluster() as cluster:
        ingest_content(cluster, "app", encode_lines(records)).check_returncode()
        lines = search_documents(get_api_port(cluster), "app", "failed", "--context=1")
    return [12, 15, 18], [line["number"] for line in lines]


run_script(compute_results)
