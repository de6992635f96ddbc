"""An unknown name in a lifecycle setting or policy is refused, so it cannot shorten a retention.

Triggers: the settings `lifecycle.data_retention` and `lifecycle.policy`, and a `min_age` inside the delete
action. With --control the names are correct.
"""

from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check, send_request


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster() as cluster:
        port, retentions = cluster.get_port("searcher"), {}
        correct_phase = {"min_age": "365d", "actions": {"delete": {}}}
        misplaced_phase = correct_phase if IS_CONTROL else {"actions": {"delete": {"min_age": "365d"}}}
        statuses = {}
        for name, phase in (("year", correct_phase), ("misplaced", misplaced_phase)):
            policy = {
                "policy": {"phases": {"hot": {"actions": {"rollover": {"max_age": "1d"}}}, "delete": phase}}
            }
            statuses[name] = send_request(port, ADMINISTRATOR, "PUT", f"/_ilm/policy/{name}", policy).status
        settings_by_index = {
            "data-retention": {"retention" if IS_CONTROL else "lifecycle.data_retention": "365d"},
            "policy-name": {"lifecycle.name" if IS_CONTROL else "lifecycle.policy": "year"},
        }
        if statuses["misplaced"] == 200:
            settings_by_index["misplaced-min-age"] = {"lifecycle.name": "misplaced"}
        for name, settings in settings_by_index.items():
            if send_request(port, ADMINISTRATOR, "PUT", f"/{name}", {"settings": settings}).status == 200:
                description = require_success(port, ADMINISTRATOR, "GET", f"/{name}/_settings")[name]
                retentions[name] = description["settings"]["index"]["retention"]
        return set(retentions.values()) <= {"365d"}, "a 400 or retention 365d in each case", retentions


run_check(check_behaviour)
