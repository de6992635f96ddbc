"""A logfmt line gets the time of its first valid time key.

Trigger: a line with a valid `ts` and a pair such as `time=12ms`.

`--control` names the duration `took`.
"""

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

TIMES = ["2026-01-05T08:00:00Z", "2026-01-05T15:30:00Z"]


def compute_results(is_control: bool) -> tuple[Any, Any]:
    key = "took" if is_control else "time"
    content = (
        f'ts={TIMES[0]} level=info msg=started\nts={TIMES[1]} level=warn msg="slow query" {key}=1200ms\n'
    )
    with LocalCluster() as cluster:
        ingest_content(cluster, "app", content).check_returncode()
        return TIMES, [document["@timestamp"] for document in search_documents(get_api_port(cluster), "app")]


run_script(compute_results)
