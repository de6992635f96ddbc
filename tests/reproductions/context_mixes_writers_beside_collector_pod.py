"""`dunlin search --context` prints only lines of the match's pod and container (L11).

Trigger: a flattened field or a `uid` names the collector's pod or container, and a nested field names the writer.

With --control the lines lack the collector's field.
"""

from clients_support import get_api_port, search_documents
from local_cluster import LocalCluster, encode_bulk, send_with_retries
from script_support import run_script

CASES = [
    ("agent_pod_name", "meta.pod"),
    ("kubernetes_pod_name", "labels.pod"),
    ("agent_pod_name", "kubernetes.pod.name"),
    ("agent.pod.uid", "meta.pod"),
    ("agent_container_id", "labels.container"),
]


def compare_contexts(is_control: bool) -> tuple[object, object]:
    actual = []
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for case_index, (collector_field, writer_field) in enumerate(CASES):
            lines = []
            for number in range(5):
                line = {"@timestamp": f"2026-01-0{number + 1}", "n": number, writer_field: "ab"[number % 2]}
                lines += [{"index": {}}, line | ({} if is_control else {collector_field: "collector"})]
            send_with_retries(port, "POST", f"/logs-{case_index}/_bulk?refresh=true", encode_bulk(lines))
            actual.append([line["n"] for line in search_documents(port, f"logs-{case_index}", "n:2", "-C2")])
    return [[0, 2, 4]] * len(CASES), actual


run_script(compare_contexts)
