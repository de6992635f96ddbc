"""A client that disconnects before the node reads its request writes nothing.

Trigger: it sends a write and disconnects while the node is paused. The control sends no request.
"""

# Expected failure: depends on timing

import signal
import socket
import time

from half_closed_request_gets_no_response import REQUEST
from known_support import KnownCluster, count_documents
from local_cluster import send_with_retries
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[int, int]:
    with KnownCluster() as cluster:
        node = cluster.get_node("searcher")
        assert send_with_retries(node.port, "PUT", "/logs/_doc/1", {}).status in (200, 201)
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        with socket.create_connection(("127.0.0.1", node.port)) as client:
            client.sendall(b"" if is_control else REQUEST)
        node.process.send_signal(signal.SIGCONT)
        time.sleep(2)
        return 1, count_documents(node.port, "logs")


run_script(check_behaviour)
