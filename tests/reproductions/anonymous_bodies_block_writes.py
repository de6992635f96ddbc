"""A client without credentials cannot make a node refuse bulks.

Trigger: 17 connections each send `GET /_ready` with all but the last byte of a 16 MiB body, which add up to
the node's body budget. With --control the connections announce the same length and send no body.
"""

import socket
import time
from typing import Any

from guards_support import IS_CONTROL, SecuredCluster, require_success, run_check, send_request
from local_cluster import encode_bulk

BODY_BYTES = 16 << 20
# With the 32 KiB of each body that take no budget, these add up to the budget of 256 MiB.
SENT_BYTE_COUNTS = [BODY_BYTES - 1] * 16 + [17 * (32 << 10)]


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster() as cluster:
        port, connections = cluster.get_port("indexer"), []
        _, key = cluster.create_key("shipper", "logs", ["create_doc"])
        bulk = encode_bulk([{"create": {}}, {"message": "x" * 200}] * 500)
        require_success(port, key, "POST", "/logs/_bulk", bulk)
        for byte_count in SENT_BYTE_COUNTS:
            connections.append(socket.create_connection(("127.0.0.1", port), timeout=10))
            head = f"GET /_ready HTTP/1.1\r\nHost: localhost\r\nContent-Length: {BODY_BYTES}\r\n\r\n"
            try:
                connections[-1].sendall(head.encode() + (b"" if IS_CONTROL else b" " * byte_count))
            except OSError:
                pass
        time.sleep(1)
        statuses = []
        for _ in range(5):
            statuses.append(send_request(port, key, "POST", "/logs/_bulk", bulk).status)
            time.sleep(3)
        return statuses == [200] * 5, "five bulks of 110 KB with a valid key get 200", statuses


run_check(check_behaviour)
