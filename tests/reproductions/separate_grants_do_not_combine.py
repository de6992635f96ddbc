"""A key that has `read` and `write` on an index through two patterns can use `_delete_by_query` on it,
by name and by wildcard.

With --control one pattern has both privileges.
"""

from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check, send_request


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster() as cluster:
        port = cluster.get_port("searcher")
        grants = [
            {"names": ["acme-*"], "privileges": ["read"]},
            {"names": ["acme-logs*"], "privileges": ["read", "write"] if IS_CONTROL else ["write"]},
            {"names": ["scratch"], "privileges": ["read", "write"]},
        ]
        body = {"name": "acme", "role_descriptors": {"acme": {"indices": grants}}}
        key = "ApiKey " + require_success(port, ADMINISTRATOR, "POST", "/_security/api_key", body)["encoded"]
        results = []
        for expression in ("acme-logs", "acme-logs*"):
            require_success(port, key, "PUT", "/acme-logs/_doc/1?refresh=true", {"user": "alice"})
            require_success(port, key, "GET", "/acme-logs/_search")
            response = send_request(port, key, "POST", f"/{expression}/_delete_by_query?q=user:alice")
            results.append((response.status, response.body.get("deleted")))
        return results == [(200, 1)] * 2, "(status, deleted) is (200, 1) by name and by wildcard", results


run_check(check_behaviour)
