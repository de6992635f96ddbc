"""`dunlin search --context` ignores fields that name a remote host, and prints each line once.

Trigger: all lines have `hostname: web-1`, and one match also has `err.hostname`.

`--control` names the field `err.address`.
"""

from typing import Any

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    records = [
        {"time": f"2026-01-05T08:00:0{number}Z", "hostname": "web-1", "number": number} for number in range(6)
    ]
    records[2] |= {"msg": "lookup failed", "err": {"address" if is_control else "hostname": "db.internal"}}
    records[4] |= {"msg": "request failed"}
    with LocalCluster() as cluster:
        ingest_content(cluster, "app", encode_lines(records)).check_returncode()
        actual = {
            query: [
                line["number"]
                for line in search_documents(get_api_port(cluster), "app", query, "--context=2")
            ]
            for query in ["lookup", "failed"]
        }
    return {"lookup": [0, 1, 2, 3, 4], "failed": [0, 1, 2, 3, 4, 5]}, actual


run_script(compute_results)
