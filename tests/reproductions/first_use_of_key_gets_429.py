"""Concurrent requests of one valid API key succeed on a node that has not cached the key yet.

400 requests reach a searcher while the catalog's owner is paused for 0.5 s. In the control the
searcher has served one request of that key before, and otherwise one of another key.
"""

import collections
import http.client
import os
import signal
import time

from known_support import KnownCluster, create_api_key, require_success
from script_support import run_script

REQUEST_COUNT = 400


def check_behaviour(is_control: bool) -> tuple[dict[int, int], dict[int, int]]:
    with KnownCluster(has_secret=True) as cluster:
        indexer, port = cluster.get_node("indexer"), cluster.get_node("searcher").port
        _, key_header = create_api_key(indexer.port, ["read"])
        _, other_header = create_api_key(indexer.port, ["read"])
        connections = [
            http.client.HTTPConnection("127.0.0.1", port, timeout=30) for _ in range(REQUEST_COUNT)
        ]
        for connection in connections:
            connection.connect()
        require_success(port, "GET", "/", None, key_header if is_control else other_header)
        indexer.process.send_signal(signal.SIGSTOP)
        os.waitpid(indexer.process.pid, os.WUNTRACED)
        for connection in connections:
            connection.request("GET", "/", None, key_header)
        time.sleep(0.5)
        indexer.process.send_signal(signal.SIGCONT)
        responses = [connection.getresponse() for connection in connections]
        print(
            next((response.read() for response in responses if response.status != 200), "no request failed")
        )
        return {200: REQUEST_COUNT}, dict(collections.Counter(response.status for response in responses))


if __name__ == "__main__":
    run_script(check_behaviour)
