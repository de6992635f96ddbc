"""`dunlin search --context` prints only lines of the match's host, pod and container (L11).

Trigger: the writers share a flattened field or a `uid`, and differ in a field of a higher rank.
With --control the lines lack the shared field.
"""

# Duration: 5 s

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

WRITER_FIELDS_BY_SHARED_FIELD = {
    "kubernetes_container_name": "container_id",
    "syslog_host": "meta.host",
    "log_host": "host_id",
    "container.uid": "meta.host",
}


def check_behaviour(is_control: bool) -> tuple[object, object]:
    actual = {}
    with LocalCluster() as cluster:
        for shared_field, writer_field in WRITER_FIELDS_BY_SHARED_FIELD.items():
            documents = [
                {
                    "message": f"line{number}",
                    writer_field: "ab"[number % 2],
                    "remote_host": f"client{number}",
                    "upstream_host": f"server{number}",
                    **({} if is_control else {shared_field: "shared"}),
                }
                for number in range(5)
            ]
            ingest_content(cluster, shared_field, encode_lines(documents)).check_returncode()
            context = search_documents(get_api_port(cluster), shared_field, "line2", "--context=1")
            actual[shared_field] = [document["message"] for document in context]
    return {field: ["line0", "line2", "line4"] for field in actual}, actual


run_script(check_behaviour)
