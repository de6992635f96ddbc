"""`dunlin ingest` stores JSON records of different pods as separate documents.

Trigger: NDJSON with the members `time`, `stream` and `log`, as Fluent Bit and Fluentd archive Kubernetes
logs. A `log` is indented, names an exception, or has over 16 KiB without a final LF.

`--control` names the member `message` instead of `log`.
"""

from typing import Any

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

CASES = [
    ("default", [], ["payment accepted", "TypeError: cart is undefined", " INFO worker started"]),
    ("no-multiline", ["--no-multiline"], ["payload " + "x" * 17_000, "cart loaded", "worker started"]),
]
POD_NAMES = ["billing-1", "web-1", "worker-1"]


def compute_results(is_control: bool) -> tuple[Any, Any]:
    stored_pod_names = {}
    with LocalCluster() as cluster:
        for index, arguments, messages in CASES:
            records = [
                {
                    "time": f"2026-01-05T08:00:0{second}Z",
                    "stream": "stdout",
                    "message" if is_control else "log": message,
                    "kubernetes": {"pod_name": pod_name},
                }
                for second, (pod_name, message) in enumerate(zip(POD_NAMES, messages))
            ]
            ingest_content(
                cluster, index, encode_lines(records), "--format=ndjson", *arguments
            ).check_returncode()
            documents = search_documents(get_api_port(cluster), index)
            stored_pod_names[index] = [document["kubernetes"]["pod_name"] for document in documents]
    return dict.fromkeys(stored_pod_names, POD_NAMES), stored_pod_names


run_script(compute_results)
