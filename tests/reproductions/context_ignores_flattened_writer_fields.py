"""`dunlin search --context` prints only lines of the match's host, pod and container (L11).

Trigger: the writer's field is flattened with underscores, such as `kubernetes_pod_name`, or is a pod's `uid`.
With --control the fields are spelled with dots and `id`.
"""

# Duration: 5 s

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

FIELDS = ["kubernetes_pod_name", "kubernetes_container_name", "syslog_hostname", "k8s.pod.uid"]
CONTROL_FIELDS = ["kubernetes.pod_name", "kubernetes.container_name", "syslog.hostname", "k8s.pod.id"]


def check_behaviour(is_control: bool) -> tuple[object, object]:
    actual = {}
    with LocalCluster() as cluster:
        for field in CONTROL_FIELDS if is_control else FIELDS:
            documents = [{"message": f"line{number}", field: "ab"[number % 2]} for number in range(5)]
            ingest_content(cluster, field, encode_lines(documents)).check_returncode()
            context = search_documents(get_api_port(cluster), field, "line2", "--context=1")
            actual[field] = [document["message"] for document in context]
    return {field: ["line0", "line2", "line4"] for field in actual}, actual


run_script(check_behaviour)
