"""A lifecycle policy deletes no line before its index can roll over.

Trigger: the rollover has a `min_age` of 30 days, and the delete phase a `min_age` of 2 s, which Elasticsearch counts
from the rollover. A refusal of the policy is also right. The control's delete phase has a `min_age` of 0.
"""

from typing import Any

from known_support import KnownCluster, count_documents, index_documents, require_success, send_until_answered
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    phases = {
        "hot": {"actions": {"rollover": {"min_age": "30d", "max_age": "30d"}}},
        "delete": {"min_age": "0ms" if is_control else "2s", "actions": {"delete": {}}},
    }
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        if (
            send_until_answered(port, "PUT", "/_ilm/policy/logs", {"policy": {"phases": phases}}).status
            == 400
        ):
            return "a refusal", "a refusal"
        require_success(port, "PUT", "/logs", {"settings": {"index.lifecycle.name": "logs"}})
        index_documents(port, "logs", {1: {"message": "a"}})
        if require_success(port, "GET", "/logs/_settings")["logs"]["settings"]["index"]["retention"] == "2s":
            wait_until(lambda: count_documents(port, "logs") == 0, 40, 1)
        return {"line_count": 1}, {"line_count": count_documents(port, "logs")}


if __name__ == "__main__":
    run_script(check_behaviour)
