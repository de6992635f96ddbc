"""A draining node finishes a request that is still running 14 s after SIGTERM.

Trigger: a bulk whose body takes 14 s to arrive is in progress on an indexer that gets SIGTERM. Another indexer is ready.
Control: the body takes 7 s.
"""

import http.client
import signal
import time
from collections.abc import Iterator
from typing import Any

from local_cluster import DEFAULT_HEADERS, encode_bulk
from operator_support import Bucket, ManualCluster
from script_support import run_reproduction


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        indexer = cluster.start_cluster(Bucket(cluster.store.port).url, indexer_count=2)[2]
        part, part_count = (
            encode_bulk([{"index": {}}, {"message": "x" * 1000}] * 100),
            7 if is_control else 14,
        )

        def generate_body() -> Iterator[Any]:
            for number in range(part_count):
                yield part
                time.sleep(1)
                if number == 0:
                    indexer.process.send_signal(signal.SIGTERM)

        connection = http.client.HTTPConnection("127.0.0.1", indexer.port, timeout=40)
        headers = DEFAULT_HEADERS | {"Content-Length": str(len(part) * part_count)}
        start_time = time.monotonic()
        try:
            connection.request("POST", "/logs/_bulk", generate_body(), headers)
            outcome = connection.getresponse().status
        except OSError as error:
            outcome = repr(error)
        return (
            outcome == 200,
            f"expected status 200, actual {outcome} after {time.monotonic() - start_time:.0f} s",
        )


run_reproduction(check_behaviour)
