"""After `POST /_usage/flush` answers 200, the usage tables count every acknowledged line.

A searcher acknowledges 100 lines and is paused for the duration of the flush. The flush may fail or wait, but must not
report success without those lines. The control does not pause the searcher.
"""

import os
import signal

from known_support import KnownCluster, index_documents, require_success, send_http
from script_support import run_script

LINE_COUNT = 100


def check_behaviour(is_control: bool) -> tuple[int, int]:
    with KnownCluster() as cluster:
        port, searcher = cluster.get_node("indexer").port, cluster.get_node("searcher")
        require_success(port, "PUT", "/logs")
        # The next periodic collection follows this one by 5 s.
        require_success(port, "POST", "/_usage/flush")
        index_documents(searcher.port, "logs", {number: {"n": number} for number in range(LINE_COUNT)})
        if not is_control:
            searcher.process.send_signal(signal.SIGSTOP)
            os.waitpid(searcher.process.pid, os.WUNTRACED)
        flush = send_http(port, "POST", "/_usage/flush")
        print(f"flush: {flush.status} {flush.body}")
        if flush.status != 200:
            searcher.process.send_signal(signal.SIGCONT)
            cluster.wait_until_ready()
            require_success(port, "POST", "/_usage/flush")
        (row,) = require_success(port, "GET", "/_cat/usage/indices/logs?format=json")
        return LINE_COUNT, int(row["total.lines"])


if __name__ == "__main__":
    run_script(check_behaviour)
