"""`dunlin search --context` shows only the match's host if `host` is declared as `text` without a keyword.

Trigger: a match from `web-1`, in an index that also has `web-1-canary` and `eu-web-1`.

`--control` declares the field as `keyword`.
"""

from typing import Any

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

HOSTS = ["web-1", "web-1-canary", "web-1", "eu-web-1"]


def compute_results(is_control: bool) -> tuple[Any, Any]:
    records = [
        {"time": f"2026-01-05T08:00:0{number}Z", "host": host, "number": number}
        for number, host in enumerate(HOSTS)
    ]
    with LocalCluster() as cluster:
        port, field_type = get_api_port(cluster), "keyword" if is_control else "text"
        send_with_retries(port, "PUT", "/app", {"mappings": {"properties": {"host": {"type": field_type}}}})
        ingest_content(cluster, "app", encode_lines(records)).check_returncode()
        return ["web-1", "web-1"], [
            line["host"] for line in search_documents(port, "app", "number:2", "--context=2")
        ]


run_script(compute_results)
