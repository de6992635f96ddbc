"""The administrator's `GET /_alias` and `GET /*` succeed whatever filter a tenant's alias has.

Trigger: a filter of 45 nested `bool` queries, which is within the limit of 64 but has over 128 JSON levels.

With --control the filter has 5 levels.
"""

from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check, send_request


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster() as cluster:
        port, query = cluster.get_port("searcher"), {"match_all": {}}
        _, key = cluster.create_key("acme", "acme-*", ["admin"])
        for _ in range(5 if IS_CONTROL else 45):
            query = {"bool": {"filter": [query]}}
        require_success(port, key, "PUT", "/acme-logs")
        send_request(port, key, "PUT", "/acme-logs/_alias/acme-view", {"filter": query})
        statuses = [send_request(port, ADMINISTRATOR, "GET", path).status for path in ("/_alias", "/*")]
        return statuses == [200, 200], "GET /_alias and GET /* get [200, 200]", statuses


run_check(check_behaviour)
