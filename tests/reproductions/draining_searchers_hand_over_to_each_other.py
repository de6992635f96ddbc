"""A point in time survives the graceful replacement of its searchers while no leader reports their drains.

Trigger: two new searchers are ready, and the six old ones get SIGTERM together just after the only
coordinator was killed. It restarts once they have exited.
`--control` leaves the leader running.
"""

# Duration: 70 s

import signal
import time
from collections import Counter
from typing import Any

from local_cluster import encode_bulk, send_with_retries
from membership_support import DynamicCluster
from reads_support import require_status
from script_support import run_script

POINT_IN_TIME_COUNT = 20
# Searchers that join within 20 s of one another rank equally as holders.
GENERATION_GAP_SECONDS = 21


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with DynamicCluster(profile="cloud") as cluster:
        leader = cluster.start_node("coordinator")
        port = cluster.start_node("indexer").port
        old_searchers = cluster.start_nodes("searcher", 6)
        cluster.wait_until_ready()
        join_time = time.monotonic() + GENERATION_GAP_SECONDS
        bulk = encode_bulk([{"index": {}}, {"message": "line"}] * 10)
        require_status(send_with_retries(port, "POST", "/logs/_bulk", bulk))
        point_in_time_ids = [
            require_status(send_with_retries(port, "POST", "/logs/_pit?keep_alive=10m"))["id"]
            for _ in range(POINT_IN_TIME_COUNT)
        ]
        time.sleep(max(0.0, join_time - time.monotonic()))
        cluster.start_nodes("searcher", 2)
        cluster.wait_until_ready()
        time.sleep(2)
        if not is_control:
            leader.stop_process()
        for node in old_searchers:
            node.process.send_signal(signal.SIGTERM)
        for node in old_searchers:
            node.process.wait()
        if not is_control:
            leader.start_process()
        status_counts = Counter(
            send_with_retries(port, "POST", "/_search", {"pit": {"id": point_in_time_id}}).status
            for point_in_time_id in point_in_time_ids
        )
    return {200: POINT_IN_TIME_COUNT}, dict(status_counts)


run_script(compute_results)
