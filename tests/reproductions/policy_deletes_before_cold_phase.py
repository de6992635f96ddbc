"""A lifecycle policy deletes no line before the `min_age` of its earlier phases.

Trigger: the policy has a rollover `max_age` of 4 s, a cold phase at 90 days, and a delete phase with
`min_age: 0ms`, which is how Elasticsearch prints an omitted `min_age`. A refusal of the policy is also right.
The control sets the delete phase's `min_age` to 90 days.
"""

import time
from typing import Any

from known_support import KnownCluster, count_documents, index_documents, require_success, send_until_answered
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        phases = {
            "hot": {"actions": {"rollover": {"max_age": "4s"}}},
            "cold": {"min_age": "90d", "actions": {}},
            "delete": {"min_age": "90d" if is_control else "0ms", "actions": {"delete": {}}},
        }
        if (
            send_until_answered(port, "PUT", "/_ilm/policy/audit", {"policy": {"phases": phases}}).status
            == 400
        ):
            return "a refusal or 1 line", "a refusal or 1 line"
        require_success(port, "PUT", "/logs", {"settings": {"index.lifecycle.name": "audit"}})
        index_documents(port, "logs", {1: {"message": "a"}})
        deadline = time.monotonic() + 40
        while (line_count := count_documents(port, "logs")) and time.monotonic() < deadline:
            time.sleep(1)
        print(require_success(port, "GET", "/logs/_settings/index.retention"))
        return {"line_count": 1}, {"line_count": line_count}


if __name__ == "__main__":
    run_script(check_behaviour)
