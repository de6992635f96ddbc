"""A rolling update fails no `POST /_usage/flush`, even for a client that never retries.

Promise: O5. Cause: `flush_usage` lists the members once and repeats that list in every attempt. No later round
pulls from a node that has drained, so the request gets 503 after 8 s although that node's counts are stored.
Trigger: searchers are replaced one at a time, while the client sends its requests to an indexer that stays.
Control: the searchers start, and none is stopped.
"""

# Duration: 45 s

import collections
import threading
import time
from typing import Any

from local_cluster import send_request, send_with_retries
from operator_support import Bucket, ManualCluster
from script_support import run_script

ROUND_COUNT = 6


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster(profile="cloud") as cluster:
        url = Bucket(cluster.store.port).url
        _, searcher, indexer = cluster.start_cluster(url)
        send_with_retries(indexer.port, "POST", "/logs/_doc", {"message": "line"})
        send_with_retries(indexer.port, "POST", "/_usage/flush")
        status_counts, is_finished = collections.Counter[int](), threading.Event()

        def send_flushes() -> None:
            while not is_finished.is_set():
                send_request(indexer.port, "GET", "/logs/_count")
                response = send_request(indexer.port, "POST", "/_usage/flush")
                status_counts[response.status] += 1
                if response.status != 200:
                    print(response.status, response.body)

        clients = [threading.Thread(target=send_flushes, daemon=True) for _ in range(2)]
        for client in clients:
            client.start()
        for _ in range(ROUND_COUNT):
            old_searcher, searcher = searcher, cluster.start_node("searcher", url)
            send_with_retries(searcher.port, "GET", "/_ready")
            time.sleep(2)
            if not is_control:
                old_searcher.process.terminate()
                assert old_searcher.process.wait(timeout=40) == 0
        is_finished.set()
        for client in clients:
            client.join()
        print(dict(status_counts))
        failed_count = status_counts.total() - status_counts[200]
        return {"failed_request_count": 0}, {"failed_request_count": failed_count}


if __name__ == "__main__":
    run_script(check_behaviour)
