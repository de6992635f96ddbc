"""The surrounding lines are those of the match's writer, in the web page and in `dunlin search --context`.

Trigger: every line names a peer in `smtp.host`, the writer is in `event.pod`, a pod's container has two ids, or
concurrent containers share a name. The control uses `db.host`, `kubernetes.pod.name`, a field that names no writer, and
containers without a name.
"""

from typing import Any

from context_support import check_contexts
from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[Any, Any]:
    all_lines, own_lines = [0, 1, 2, 3, 4], [0, 2, 4]
    return check_contexts(
        web,
        [
            ([], "db.host" if is_control else "smtp.host", all_lines),
            ([], "kubernetes.pod.name" if is_control else "event.pod", own_lines),
            (["pod", "container.name"], "request.id" if is_control else "container.id", all_lines),
            ([] if is_control else ["container_name"], "container_id", own_lines),
        ],
    )


run_page_script(check_behaviour)
