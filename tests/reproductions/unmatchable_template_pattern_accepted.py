"""A template whose pattern can match no index gets 200, so its retention silently never applies.

Trigger: `"index_patterns": "audit-*,billing-*"` (the comma list that every index expression takes), or a
pattern with a space. Elasticsearch and OpenSearch refuse both with 400. Dunlin keeps the audit lines for
30 days instead of 400. Either applying or refusing the pattern passes. `--control` sends a JSON array of
valid patterns.

Cause: crates/dunlin-catalog/src/service/definition_changes.rs `put_template` checks only that the list is
not empty.
"""

# Expected failure: always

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
