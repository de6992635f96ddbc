"""A key with 60 patterns can search an expression of 20 wildcards, as in release 0.3.0.

Trigger: the key's patterns start with `*`, so no prefix tells them apart. The control's key has one pattern.
"""

from typing import Any

from known_support import KnownCluster, index_documents, require_success, send_until_answered
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    patterns = [f"*-team{number}" for number in range(1 if is_control else 60)]
    roles = {"role": {"indices": [{"names": patterns, "privileges": ["read"]}]}}
    expression = ",".join(f"app{number}-*-team0" for number in range(20))
    with KnownCluster(has_secret=True) as cluster:
        port = cluster.get_node("searcher").port
        index_documents(port, "app0-prod-team0", {1: {"message": "a"}})
        key = require_success(
            port, "POST", "/_security/api_key", {"name": "reader", "role_descriptors": roles}
        )
        headers = {"Authorization": f"ApiKey {key['encoded']}"}
        response = send_until_answered(port, "GET", f"/{expression}/_count", headers=headers)
        return (200, 1), (response.status, response.body.get("count"))


if __name__ == "__main__":
    run_script(check_behaviour)
