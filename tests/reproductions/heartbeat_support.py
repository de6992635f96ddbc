"""Shared code of the reproductions for failovers after late heartbeats."""

import signal
import time

from local_cluster import encode_bulk, send_request, send_with_retries
from membership_support import DynamicCluster, get_health
from script_support import wait_until

# A takeover needs 2.3 of the 4 s.
MAX_DETECTION_SECONDS = 1.7
MAX_WAIT_SECONDS = 4.0


def check_failover(late_indexer_count: int) -> tuple[bool, str]:
    """Pauses `late_indexer_count` of three indexers for 0.7 s, and 0.6 s later the first of them for good."""
    with DynamicCluster() as cluster:
        cluster.start_node("coordinator")
        indexers, searcher = cluster.start_nodes("indexer", 3), cluster.start_node("searcher")
        cluster.wait_until_ready()
        time.sleep(6)
        # The index has shards on every indexer.
        send_with_retries(searcher.port, "PUT", "/logs", {"settings": {"number_of_shards": 23}})
        bulk = encode_bulk(line for number in range(100) for line in ({"index": {"_id": str(number)}}, {}))
        assert send_with_retries(searcher.port, "POST", "/logs/_bulk?refresh=true", bulk).status == 200
        for signal_number, seconds in [(signal.SIGSTOP, 0.7), (signal.SIGCONT, 0.6)]:
            for indexer in indexers[:late_indexer_count]:
                indexer.process.send_signal(signal_number)
            time.sleep(seconds)
        indexers[0].process.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        wait_until(lambda: get_health(searcher).get("number_of_nodes") == 4, 15, 0.05)
        detection_seconds = time.monotonic() - start_time
        status = send_request(searcher.port, "GET", "/logs/_search?wait_for_writes=true", timeout=20.0).status
        wait_seconds = time.monotonic() - start_time
    return (
        status == 200 and detection_seconds <= MAX_DETECTION_SECONDS and wait_seconds <= MAX_WAIT_SECONDS,
        (
            f"expected the removal within {MAX_DETECTION_SECONDS} s and status 200 within {MAX_WAIT_SECONDS} s; "
            f"actual: {detection_seconds:.1f} s, and status {status} after {wait_seconds:.1f} s"
        ),
    )
