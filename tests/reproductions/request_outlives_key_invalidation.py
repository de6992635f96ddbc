"""A request whose body ends after its key's invalidation was answered gets 401.

Trigger: before the invalidation, the client sends a request's headers and 2 MiB of leading whitespace, and
withholds the end of the body. Each 64 KiB adds 1 s, so a search can be held for 286 s and a bulk for 27
minutes.

With --control the requests start after the invalidation.
"""

import http.client
import time
from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check

PADDING = b" " * (2 << 20)


def start_request(port: int, key: str, method: str, path: str) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    connection.putrequest(method, path)
    connection.putheader("Authorization", key)
    connection.putheader("Content-Length", len(PADDING) + 2)
    connection.endheaders(PADDING)
    return connection


def finish_request(connection: http.client.HTTPConnection) -> tuple[int, str]:
    connection.send(b"{}")
    response = connection.getresponse()
    return response.status, response.read().decode()


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster() as cluster:
        port = cluster.get_port("searcher")
        key_id, key = cluster.create_key("acme", "acme-*", ["admin"])
        require_success(port, key, "PUT", "/acme-logs")
        requests = [
            ("POST", "/acme-logs/_search?filter_path=hits.hits._source"),
            ("POST", "/acme-logs/_delete_by_query?q=*"),
            ("DELETE", "/acme-logs"),
        ]
        connections = [] if IS_CONTROL else [start_request(port, key, *request) for request in requests]
        require_success(port, ADMINISTRATOR, "DELETE", "/_security/api_key", {"ids": [key_id]})
        time.sleep(0 if IS_CONTROL else 40)
        require_success(
            port, ADMINISTRATOR, "POST", "/acme-logs/_doc?refresh=true", {"message": "written later"}
        )
        connections = connections or [start_request(port, key, *request) for request in requests]
        results = [finish_request(connection) for connection in connections]
        statuses = [status for status, _ in results]
        return statuses == [401] * len(requests), "every request gets 401", f"{results!s:.300}"


run_check(check_behaviour)
