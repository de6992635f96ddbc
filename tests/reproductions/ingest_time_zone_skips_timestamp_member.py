"""`--time-zone` applies to a JSON line's `@timestamp`.

Trigger: `dunlin ingest --time-zone Asia/Tokyo` on a line whose `@timestamp` has no offset, followed by a
line without a time.

`--control` names the member `timestamp`.
"""

from typing import Any

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    records = [
        {"timestamp" if is_control else "@timestamp": "2026-01-05T09:00:00", "number": 1},
        {"number": 2},
    ]
    with LocalCluster() as cluster:
        ingest_content(cluster, "app", encode_lines(records), "--time-zone=Asia/Tokyo").check_returncode()
        bounds = ["--since=2026-01-05T09:00:00+09:00", "--until=2026-01-05T09:01:00+09:00"]
        documents = search_documents(get_api_port(cluster), "app", *bounds)
    return [1, 2], [document["number"] for document in documents]


run_script(compute_results)
