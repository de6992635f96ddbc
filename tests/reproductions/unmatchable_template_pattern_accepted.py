"""A template whose pattern can match no index is refused, so its retention cannot silently fail to apply.

Triggers: `"index_patterns": "audit-*,billing-*"`, and a pattern with a space. `--control` sends a JSON array
of valid patterns.
"""

from typing import Any

from semantics_support import IS_CONTROL, require_success, run_check, send_with_retries


def check_patterns(ports: list[int]) -> tuple[Any, Any]:
    cases = {"audit-1": "audit-*,billing-*", "access-1": ["orders-*", " access-*"]}
    if IS_CONTROL:
        cases = {"audit-1": ["audit-*", "billing-*"], "access-1": ["orders-*", "access-*"]}
    retentions = {}
    for index, patterns in cases.items():
        template = {"index_patterns": patterns, "template": {"settings": {"retention": "400d"}}}
        if send_with_retries(ports[0], "PUT", f"/_index_template/{index}", template).status == 400:
            continue
        require_success(ports[0], "POST", f"/{index}/_doc", {"message": "line"})
        settings = require_success(ports[0], "GET", f"/{index}/_settings")[index]["settings"]
        retentions[index] = settings["index"]["retention"]
    return dict.fromkeys(retentions, "400d"), retentions


run_check(check_patterns)
