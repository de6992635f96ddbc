"""The web page and `dunlin search --context` identify a line's writer by the same fields (L11).

Trigger: a field name has `hostname` after `host`, `pod` or `container`, or a leading underscore.
With --control the fields are `syslog_hostname` and `kubernetes_pod_name`.
"""

from context_support import check_contexts
from web_page_support import WebPage, run_page_script

CASES = [
    ("host_hostname", "host.id"),
    ("pod_hostname", "meta.host"),
    ("container.hostname", "container.id"),
    ("host", "_kubernetes_pod_name"),
]
CONTROL_CASES = [("syslog_hostname", "host.id"), ("host", "kubernetes_pod_name")]


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    cases = CONTROL_CASES if is_control else CASES
    return check_contexts(
        web, [([shared_field], writer_field, [0, 2, 4]) for shared_field, writer_field in cases]
    )


run_page_script(check_behaviour)
