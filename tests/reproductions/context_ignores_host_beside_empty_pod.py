"""`dunlin search --context` prints only the lines of the match's host.

Trigger: the host is in `meta.host`, beside an empty `pod` or `container_id`, as outside Kubernetes.
The control has null in those fields.
"""

from typing import Any

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    actual = {}
    with LocalCluster() as cluster:
        for field in ["pod", "container_id"]:
            records = [
                {
                    "time": f"2026-01-05T08:00:{number:02}Z",
                    "number": number,
                    "meta": {"host": f"web-{number % 3}"},
                    field: None if is_control else "",
                }
                for number in range(30)
            ]
            records[15]["msg"] = "upstream failed"
            ingest_content(cluster, field, encode_lines(records)).check_returncode()
            lines = search_documents(get_api_port(cluster), field, "failed", "--context=1")
            actual[field] = [line["number"] for line in lines]
    return {field: [12, 15, 18] for field in actual}, actual


run_script(compute_results)
