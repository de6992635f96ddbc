"""`dunlin search --context` prints the adjacent lines of the match's pod.

Trigger: the access log of one pod has the requested site in `nginx.host`. The context omits the lines of other sites.
The control names that field `nginx.site`.
"""

from typing import Any

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    records = [
        {
            "time": f"2026-01-05T08:00:{number:02}Z",
            "number": number,
            "kubernetes": {"pod_name": "ingress-1"},
            "nginx": {"site" if is_control else "host": f"shop-{number % 3}.example"},
        }
        for number in range(30)
    ]
    records[15]["msg"] = "upstream failed"
    with LocalCluster() as cluster:
        ingest_content(cluster, "app", encode_lines(records)).check_returncode()
        lines = search_documents(get_api_port(cluster), "app", "failed", "--context=1")
    return [14, 15, 16], [line["number"] for line in lines]


run_script(compute_results)
