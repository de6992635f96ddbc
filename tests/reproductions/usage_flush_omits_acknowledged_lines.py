"""After `POST /_usage/flush` returns 200, the usage tables count every line that was acknowledged before the flush.

Trigger: the searcher that received a bulk is paused during one flush, and resumed. A second bulk and a second flush
follow on the healthy cluster. A flush that cannot collect every count must fail instead of returning 200.
Control: the searcher is not paused.
"""

import signal
import time

from known_support import KnownCluster, index_documents, require_success, send_http
from script_support import run_script

LINE_COUNT = 100


def count_missing_lines(port: int, acknowledged_count: int) -> int:
    """Returns the number of acknowledged lines that the table lacks after a flush, or 0 if the flush failed."""
    if send_http(port, "POST", "/_usage/flush").status != 200:
        return 0
    rows = require_success(port, "GET", "/_cat/usage/indices/logs?format=json")
    return acknowledged_count - int(rows[0]["total.lines"])


def check_behaviour(is_control: bool) -> tuple[list[int], list[int]]:
    with KnownCluster() as cluster:
        indexer, searcher = cluster.get_node("indexer"), cluster.get_node("searcher")
        documents = {number: {"message": "line"} for number in range(LINE_COUNT)}
        require_success(indexer.port, "PUT", "/logs")
        # The next periodic collection is 5 s after this one.
        require_success(indexer.port, "POST", "/_usage/flush")
        index_documents(searcher.port, "logs", documents)
        if not is_control:
            searcher.process.send_signal(signal.SIGSTOP)
        missing_counts = [count_missing_lines(indexer.port, LINE_COUNT)]
        searcher.process.send_signal(signal.SIGCONT)
        # The resumed searcher now seals its counts for the request that has timed out.
        time.sleep(1)
        index_documents(searcher.port, "logs", documents)
        missing_counts.append(count_missing_lines(indexer.port, 2 * LINE_COUNT))
        return [0, 0], missing_counts


if __name__ == "__main__":
    run_script(check_behaviour)
