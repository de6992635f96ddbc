"""`dunlin ingest` merges JSON records of different pods, and discards every other member of the merged ones.

Trigger: NDJSON with the members `time`, `stream` and `log`, as Fluent Bit and Fluentd archive Kubernetes
logs. A record whose `log` is indented or names an exception is appended to the previous record, whatever
its pod is. A `log` of 16 KiB or more without a final LF also absorbs the next record, even with
`--no-multiline`. The command exits with 0.

Cause: `RecordReader::add_json` (crates/dunlin/src/ingest/records.rs) treats any such object as one
container's Docker line, and `add_message` keeps only `line.message`, without comparing `json_prefix` and
`json_suffix`.

`--control` names the member `message` instead of `log`.
"""

# Expected failure: always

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
