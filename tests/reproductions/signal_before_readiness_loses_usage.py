"""An indexer that gets SIGTERM before it is ready loses no usage count of a write that it acknowledges.

Its requests to the store without `meta/` fail, so it serves writes but never becomes ready. The control sends the signal
once the writes have ended.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import send_request, send_with_retries
from operator_support import Bucket, ManualCluster, StoreProxy
from script_support import run_script

WRITER_COUNT = 8


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster("cloud") as cluster:
        port = cluster.store.port
        record_url = Bucket(port, "record").url
        searcher = cluster.start_cluster(f"{Bucket(port, 'other').url},{record_url}")[1]
        send_with_retries(searcher.port, "PUT", "/logs")
        StoreProxy(port + 1, port, lambda *_: (503, b""))
        indexer = cluster.start_node("indexer", f"{Bucket(port + 1, 'other').url},{record_url}")
        has_acknowledged = threading.Event()

        def write_lines(_: int) -> int:
            line_count = 0
            while indexer.is_running() and not (is_control and line_count):
                if send_request(indexer.port, "POST", "/logs/_doc", {"message": "line"}).status == 201:
                    line_count += 1
                    has_acknowledged.set()
                else:
                    time.sleep(0.05)
            return line_count

        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            line_counts = pool.map(write_lines, range(WRITER_COUNT))
            assert has_acknowledged.wait(60)
            if is_control:
                line_counts = list(line_counts)
            is_ready = send_request(indexer.port, "GET", "/_ready").status == 200
            indexer.process.send_signal(signal.SIGTERM)
            acknowledged_count = sum(line_counts)
        assert not is_ready
        indexer.process.wait(60)
        time.sleep(12)
        send_with_retries(searcher.port, "POST", "/_usage/flush")
        rows = send_with_retries(searcher.port, "GET", "/_cat/usage/indices/logs?format=json").body
        return {"uncounted_count": 0}, {
            "uncounted_count": max(0, acknowledged_count - int(rows[0]["total.lines"]))
        }


if __name__ == "__main__":
    run_script(check_behaviour)
