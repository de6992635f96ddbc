"""`PUT _settings {"index.lifecycle.*": null}` detaches the policy, which then deletes no line.

A refusal is also right. `--control` sends `{"index.lifecycle.name": null}`.
"""

from typing import Any

from script_support import wait_until
from semantics_support import IS_CONTROL, count_documents, require_success, run_check, send_with_retries

EXPIRY_TIMEOUT_SECONDS = 50


def check_reset(ports: list[int]) -> tuple[Any, Any]:
    policy = {"policy": {"phases": {"delete": {"min_age": "10s", "actions": {"delete": {}}}}}}
    require_success(ports[0], "PUT", "/_ilm/policy/short", policy)
    require_success(ports[0], "PUT", "/incident", {"settings": {"index.lifecycle.name": "short"}})
    name = "index.lifecycle.name" if IS_CONTROL else "index.lifecycle.*"
    if send_with_retries(ports[0], "PUT", "/incident/_settings", {name: None}).status == 400:
        return "refused or applied", "refused or applied"
    require_success(ports[0], "POST", "/incident/_doc", {"message": "line"})
    wait_until(lambda: count_documents(ports[0], "incident") == 0, EXPIRY_TIMEOUT_SECONDS)
    return "count 1", f"count {count_documents(ports[0], 'incident')}"


run_check(check_reset)
