"""`DELETE /_index_template/logs*,-logs-audit*` keeps the excluded template.

Either applying or refusing the exclusion passes. `--control` names only the template to delete.
"""

from typing import Any

from semantics_support import IS_CONTROL, require_success, run_check, send_with_retries


def check_deletion(ports: list[int]) -> tuple[Any, Any]:
    for name, retention in (("logs-debug", "1d"), ("logs-audit", "400d")):
        template = {"index_patterns": [f"{name}-*"], "template": {"settings": {"retention": retention}}}
        require_success(ports[0], "PUT", f"/_index_template/{name}", template)
    send_with_retries(
        ports[0], "DELETE", "/_index_template/" + ("logs-debug" if IS_CONTROL else "logs*,-logs-audit*")
    )
    status = send_with_retries(ports[0], "GET", "/_index_template/logs-audit").status
    return "GET of logs-audit returns 200", f"GET of logs-audit returns {status}"


run_check(check_deletion)
