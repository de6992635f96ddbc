"""Unread responses to requests without credentials take no memory budget that the cluster secret's searches need.

Trigger: 9,000 connections without credentials pipeline `GET /metrics` to a searcher with `--memory-limit-mb=384`, and
read nothing. The control's connections send no request. Needs a limit of 20,000 open files.
"""

import socket
import time
from typing import Any

from known_support import KnownCluster, index_documents, send_http
from local_cluster import read_metrics
from script_support import run_script

CONNECTION_COUNT = 9_000
REQUESTS = b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n" * 10


def open_connection(port: int, requests: bytes) -> socket.socket:
    connection = socket.socket()
    # Small segments keep the kernel's buffers from holding the responses.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 256)
    connection.connect(("127.0.0.1", port))
    connection.sendall(requests)
    return connection


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_secret=True, role_arguments={"searcher": ["--memory-limit-mb=384"]}) as cluster:
        port = cluster.get_node("searcher").port
        index_documents(port, "logs", {1: {"message": "a"}})
        connections = [
            open_connection(port, b"" if is_control else REQUESTS) for _ in range(CONNECTION_COUNT)
        ]
        time.sleep(8)
        response, metrics = send_http(port, "GET", "/logs/_search"), read_metrics(port)
        for connection in connections:
            connection.close()
        print({name: metrics.get(f"dunlin_memory_{name}_bytes") for name in ("reserved", "budget")})
        print(f"{response.body!s:.300}")
        return 200, response.status


if __name__ == "__main__":
    run_script(check_behaviour)
