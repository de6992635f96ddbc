"""A request past a key's limit gets its 429 even if its connection is evicted for another key.

Trigger: one key's delayed refusals hold all of `--max-connections` while another key connects. The control has
no request of the other key.
"""

import time
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from typing import Any

from known_support import KnownCluster, create_api_key, require_success
from script_support import run_script

MAX_CONNECTION_COUNT = 8
# The refusal of 8 MB is delayed by 2 s.
LARGE_BULK = b'{"index":{}}\n{"message":"%s"}\n' % (b"x" * 1_000_000) * 8


def read_status(connection: HTTPConnection) -> int | str:
    try:
        return connection.getresponse().status
    except OSError as error:
        return repr(error)


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    role_arguments = {"searcher": [f"--max-connections={MAX_CONNECTION_COUNT}"]}
    with KnownCluster(has_secret=True, role_arguments=role_arguments) as cluster, ExitStack() as stack:
        port = cluster.get_node("searcher").port
        _, limited_headers = create_api_key(port, ["write"], {"write_bytes_per_second": 1_000})
        _, other_headers = create_api_key(port, ["write"])
        require_success(port, "POST", "/logs/_doc", {"message": "a"}, other_headers)
        require_success(port, "POST", "/logs/_bulk", LARGE_BULK, limited_headers)
        connections = [HTTPConnection("127.0.0.1", port, timeout=40) for _ in range(MAX_CONNECTION_COUNT)]
        for connection in connections:
            stack.enter_context(closing(connection)).request(
                "POST", "/logs/_bulk", LARGE_BULK, limited_headers
            )
        time.sleep(0.2)
        if not is_control:
            require_success(port, "POST", "/logs/_doc", {"message": "b"}, other_headers)
        return [429] * MAX_CONNECTION_COUNT, [read_status(connection) for connection in connections]


if __name__ == "__main__":
    run_script(check_behaviour)
