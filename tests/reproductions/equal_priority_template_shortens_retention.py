"""A second template with the same priority does not replace the retention of the first.

Trigger: the `audit` template of docs/api.md (400 days, no priority), then a template `default` for `*`
(7 days, no priority). With --control the `audit` template has priority 1.
"""

from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check, send_request


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster() as cluster:
        port = cluster.get_port("searcher")
        audit = {"index_patterns": ["audit-*"], "template": {"settings": {"retention": "400d"}}}
        audit.update({"priority": 1} if IS_CONTROL else {})
        require_success(port, ADMINISTRATOR, "PUT", "/_index_template/audit", audit)
        default = {"index_patterns": ["*"], "template": {"settings": {"retention": "7d"}}}
        status = send_request(port, ADMINISTRATOR, "PUT", "/_index_template/default", default).status
        require_success(port, ADMINISTRATOR, "POST", "/audit-2027/_doc", {"message": "login"})
        settings = require_success(port, ADMINISTRATOR, "GET", "/audit-2027/_settings")["audit-2027"][
            "settings"
        ]
        retention = settings["index"]["retention"]
        return (
            retention == "400d",
            "retention 400d",
            f"retention {retention}; the second template got {status}",
        )


run_check(check_behaviour)
