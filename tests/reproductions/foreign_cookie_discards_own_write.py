"""A client whose cookie jar is from an earlier cluster sees its own write.

Trigger: the client's first request to the new cluster is a write. It echoes the cookie of that response in
a search.

With `--control` the client starts without a cookie.
"""

import http.client
import json
from typing import Any

from local_cluster import THREAD_STATE, LocalCluster, send_request
from reads_support import run_main, write_documents

ROUND_COUNT = 5


def send_with_cookie(port: int, method: str, path: str, body: Any, cookie: str) -> tuple[dict[str, Any], str]:
    """Returns the response's body and cookie."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=12)
    connection.request(method, path, json.dumps(body), {"Cookie": cookie} if cookie else {})
    response = connection.getresponse()
    return json.loads(response.read()), response.getheader("Set-Cookie").split(";")[0]


def run_test(is_control: bool) -> tuple[bool, str, Any]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        write_documents(port, "logs", 0, 1_000)
        foreign_cookie = "dunlin_session=" + send_request(port, "GET", "/logs/_doc/1").session_token
    THREAD_STATE.connections.clear()
    with LocalCluster():
        counts = []
        for number in range(ROUND_COUNT):
            _, cookie = send_with_cookie(
                port, "POST", "/logs/_doc", {"number": number}, None if is_control else foreign_cookie
            )
            counts.append(
                send_with_cookie(
                    port, "POST", "/logs/_count", {"query": {"term": {"number": number}}}, cookie
                )[0]["count"]
            )
        return (
            counts == [1] * ROUND_COUNT,
            f"counts {[1] * ROUND_COUNT} of the documents just written",
            counts,
        )


run_main(run_test)
