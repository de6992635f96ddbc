"""A client that closes its sending side after its requests gets their responses.

One that sends a write on an accepted connection and disconnects before the node reads it writes nothing.

Trigger: a FIN follows one request, two pipelined requests, or a truncated body. The control keeps its socket open.
"""

import http.client
import os
import re
import signal
import socket
import time
from typing import Any

from known_support import KnownCluster, count_documents, select_differences
from script_support import run_script

REQUEST = b"POST /logs/_doc HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{}"
LAST_REQUEST = REQUEST.replace(b"Host:", b"Connection: close\r\nHost:")


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    def list_statuses(requests: bytes) -> list[int]:
        with socket.create_connection(("127.0.0.1", node.port), timeout=30) as client:
            client.sendall(requests)
            if not is_control:
                client.shutdown(socket.SHUT_WR)
            responses = client.makefile("rb").read()
            return [int(status) for status in re.findall(rb"(?:^|\})HTTP/1\.[01] (\d+)", responses)]

    with KnownCluster() as cluster:
        node = cluster.get_node("searcher")
        actual = {
            "single": list_statuses(LAST_REQUEST if is_control else REQUEST),
            "pipelined": list_statuses(REQUEST + LAST_REQUEST),
            "HTTP/1.0": list_statuses(REQUEST.replace(b"1.1", b"1.0")),
            "truncated": list_statuses(LAST_REQUEST[:-1] + b"]" * is_control),
        }
        connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=30)
        connection.request("POST", "/logs/_doc", b"{}")
        with connection.getresponse() as response:
            assert response.read() and response.status == 201
        node.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, node.process.pid, os.WSTOPPED)
        connection.send(REQUEST)
        connection.close()
        node.process.send_signal(signal.SIGCONT)
        time.sleep(2)
        expected = {
            "single": [201],
            "pipelined": [201, 201],
            "HTTP/1.0": [201],
            "truncated": [400],
            "count": 5,
        }
        return select_differences(expected, actual | {"count": count_documents(node.port, "logs")})


if __name__ == "__main__":
    run_script(check_behaviour)
