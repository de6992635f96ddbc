"""The surrounding lines of the web page and of `dunlin search --context` include all of the writer's lines (L11).

Trigger: a flattened field or a `uid` names the writer, and a nested field names a pod or container that a line mentions.
With --control the nested field is `event.object`.
"""

from clients_support import search_documents
from context_support import check_contexts
from web_page_support import WebPage, run_page_script

CASES = [
    (["kubernetes_pod_name"], "event.pod"),
    (["k8s.pod.uid"], "event.pod"),
    (["docker_container_id"], "event.container"),
    (["kubernetes_pod_name", "kubernetes_container_name"], "event.container"),
]


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    cases = [
        (writer_fields, "event.object" if is_control else nested_field, [0, 1, 2, 3, 4])
        for writer_fields, nested_field in CASES
    ]
    expected, actual = check_contexts(web, [*cases, (["agent_pod_name"], "kubernetes.pod.name", [0, 2, 4])])
    # A writer in `event.pod` has to be selected.
    web.write_lines(
        {
            "@timestamp": f"2026-01-0{number + 1}",
            "message": f"line{number}",
            "agent_pod_name": "constant",
            "event.pod": "ab"[number % 2],
        }
        for number in range(5)
    )
    documents = search_documents(web.port, "logs", "line2", "--context=2", "--context-fields=event.pod")
    expected["selected field"] = ["line0", "line2", "line4"]
    actual["selected field"] = [document["message"] for document in documents]
    return expected, actual


run_page_script(check_behaviour)
