"""Requests with invented API keys do not evict a newer connection whose probe has not arrived yet.

Trigger: such requests fill the node while the catalog is paused. Control: those connections send nothing.
"""

import base64
import http.client
import signal
import socket
import time

from known_support import KnownCluster, create_api_key
from script_support import run_script

MAX_CONNECTION_COUNT = 32


def check_behaviour(is_control: bool) -> tuple[int, int]:
    role_arguments = {"searcher": [f"--max-connections={MAX_CONNECTION_COUNT}"]}
    with KnownCluster(has_secret=True, role_arguments=role_arguments) as cluster:
        port, indexer = cluster.get_node("searcher").port, cluster.get_node("indexer")
        key_id, _ = create_api_key(port, ["read"])
        sockets: list[socket.socket] = []

        def open_connections(count: int) -> None:
            for _ in range(count):
                credentials = base64.b64encode(f"{len(sockets):0{len(key_id)}}:secret".encode())
                sockets.append(socket.create_connection(("127.0.0.1", port)))
                if not is_control:
                    sockets[-1].sendall(
                        b"GET / HTTP/1.1\r\nHost: localhost\r\nAuthorization: ApiKey %b\r\n\r\n" % credentials
                    )
                time.sleep(0.01)

        indexer.process.send_signal(signal.SIGSTOP)
        open_connections(2 * MAX_CONNECTION_COUNT)
        probe = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
        probe.connect()
        open_connections(8)
        try:
            probe.request("GET", "/metrics")
            return 200, probe.getresponse().status
        except ConnectionError:
            return 200, 0
        finally:
            indexer.process.send_signal(signal.SIGCONT)


run_script(check_behaviour)
