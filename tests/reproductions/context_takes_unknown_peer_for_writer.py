"""`dunlin search --context` prints the neighbours of a line that names only a remote host.

Trigger: no line names its writer, and the match has `smtp.host`.

`--control` names the field `db.host`.
"""

from typing import Any

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    records = [{"time": f"2026-01-05T08:00:0{number}Z", "number": number} for number in range(3)]
    records[1] |= {"msg": "delivery failed", "db" if is_control else "smtp": {"host": "mail.internal"}}
    with LocalCluster() as cluster:
        ingest_content(cluster, "app", encode_lines(records)).check_returncode()
        lines = search_documents(get_api_port(cluster), "app", "failed", "--context=1")
    return [0, 1, 2], [line["number"] for line in lines]


run_script(compute_results)
