"""`dunlin search --context` prints only lines of the match's host and pod (L11).

Trigger: the lines have one `host` and name their pod in `labels.pod`.
The control has no `host`.
"""

from typing import Any

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    records = [
        {"time": f"2026-01-05T08:00:{number:02}Z", "number": number, "labels": {"pod": f"cart-{number % 3}"}}
        | ({} if is_control else {"host": "node-1"})
        for number in range(30)
    ]
    records[15]["msg"] = "delivery failed"
    with LocalCluster() as cluster:
        ingest_content(cluster, "app", encode_lines(records)).check_returncode()
        lines = search_documents(get_api_port(cluster), "app", "failed", "--context=1")
    return [12, 15, 18], [line["number"] for line in lines]


run_script(compute_results)
