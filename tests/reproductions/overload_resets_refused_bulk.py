"""A client that reads no response until it has sent its body gets the 429, however many refusals are being delayed.

Trigger: 2,600 connections announce bodies of 1 MiB, and then a client sends 30 MB. The control has 300 connections.
"""

import resource
import socket
import time
from contextlib import ExitStack

from known_support import KnownCluster, send_http
from script_support import run_script

HEAD = b"POST /logs/_bulk HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1048576\r\n\r\n"


def check_behaviour(is_control: bool) -> tuple[int, int]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with KnownCluster() as cluster, ExitStack() as connections:
        port = cluster.get_node("indexer").port
        for _ in range(300 if is_control else 2_600):
            connections.enter_context(socket.create_connection(("127.0.0.1", port))).sendall(HEAD)
        time.sleep(0.5)
        response = send_http(
            port, "POST", "/logs/_bulk", b'{"index":{}}\n{"text":"%s"}\n' % (b"a" * 10_000) * 3_000
        )
        print(response.body)
        return 429, response.status


if __name__ == "__main__":
    run_script(check_behaviour)
