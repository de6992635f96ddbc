"""The surrounding lines of the web page and of `dunlin search --context` include all of the writer's lines (L11).

Trigger: a flattened field or a `uid` names the writer, and a nested field names a pod or container that a line mentions.
Cause: `list_origin_values` (dunlin/src/search/origin.rs) and `selectOriginValues` (dunlin-api/web/lines.js) kept both.
With --control the nested field is `event.object`.
"""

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
    return check_contexts(
        web,
        [
            *cases,
            (["agent_pod_name"], "kubernetes.pod.name", [0, 2, 4]),
            (["agent_pod_name"], "event.pod", [0, 2, 4]),
        ],
    )


run_page_script(check_behaviour)
