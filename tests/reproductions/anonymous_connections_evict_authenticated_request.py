"""Connections without credentials close no connection whose request has valid credentials and is in progress.

Triggers: silent connections exceed `--max-connections` while a key's `_cluster/health` waits for nodes, and while a
key's first request on a connection waits for a catalog that is paused for 1 s. The control opens no silent connection.
"""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, create_api_key, require_success, send_http
from script_support import run_script

MAX_CONNECTION_COUNT = 64
HEALTH_PATH = "/_cluster/health?wait_for_nodes=99&timeout=3s"


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    role_arguments = {"searcher": [f"--max-connections={MAX_CONNECTION_COUNT}"]}
    with (
        KnownCluster(has_secret=True, role_arguments=role_arguments) as cluster,
        ThreadPoolExecutor(2) as pool,
    ):
        port, indexer = cluster.get_node("searcher").port, cluster.get_node("indexer")
        (_, cached_headers), (_, new_headers) = (create_api_key(port, ["write"]) for _ in range(2))
        require_success(port, "POST", "/logs/_doc", {"message": "a"}, cached_headers)
        health = pool.submit(send_http, port, "GET", HEALTH_PATH, None, cached_headers)
        time.sleep(0.2)
        indexer.process.send_signal(signal.SIGSTOP)
        write = pool.submit(send_http, port, "POST", "/logs/_doc", {"message": "b"}, new_headers)
        time.sleep(0.3)
        silent_count = 0 if is_control else 2 * MAX_CONNECTION_COUNT
        sockets = [socket.create_connection(("127.0.0.1", port)) for _ in range(silent_count)]
        time.sleep(0.5)
        indexer.process.send_signal(signal.SIGCONT)
        statuses = {"health": health.result().status, "write": write.result().status}
        for silent_socket in sockets:
            silent_socket.close()
        return {"health": 408, "write": 201}, statuses


if __name__ == "__main__":
    run_script(check_behaviour)
