"""A client can tell from the transport that a streamed response was cut off.

Trigger: the searcher is killed while an HTTP/1.0 client reads a response of 90 MB. The control uses HTTP/1.1.
"""

import http.client
import socket
from collections.abc import Iterator

from control_support import Check, run_with_control
from local_cluster import LocalCluster
from queries_support import SearchClient


def list_checks(cluster: LocalCluster, is_control: bool) -> Iterator[Check]:
    (searcher,) = cluster.list_running_nodes("searcher")
    for first_id in range(0, 900, 100):
        SearchClient(searcher.port).write_documents("logs", [{"message": "a" * 100_000}] * 100, first_id)
    with socket.create_connection(("127.0.0.1", searcher.port), timeout=120) as connection:
        # A fixed size disables autotuning, so the kernel cannot buffer the whole response.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)
        version = "1.1" if is_control else "1.0"
        connection.sendall(f"GET /logs/_search?size=900 HTTP/{version}\r\nHost: localhost\r\n\r\n".encode())
        response = http.client.HTTPResponse(connection)
        response.begin()
        assert response.status == 200, response.read()
        assert response.length is None, "the response is not streamed"
        searcher.stop_process()
        try:
            outcome = f"an orderly end after {len(response.read())} bytes"
        except (OSError, http.client.HTTPException):
            outcome = "a transport error"
    yield "the end of the body", "a transport error", outcome


run_with_control(list_checks)
