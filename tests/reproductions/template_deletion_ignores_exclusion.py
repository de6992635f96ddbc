"""`DELETE /_index_template/logs*,-logs-audit*` gets 200 and also deletes the excluded template.

Trigger: an exclusion in the name list, as index expressions and `DELETE /{index}/_alias/{name}` take it.
OpenSearch answers 404 and deletes nothing. Either applying or refusing the exclusion passes. `--control`
names only the template to delete.

Cause: crates/dunlin-catalog/src/names.rs `matches_pattern_list` reads `-logs-audit*` as a pattern that
matches nothing, and service/definition_changes.rs `delete_templates` accepts it because it has a `*`.
"""

# Expected failure: always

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
