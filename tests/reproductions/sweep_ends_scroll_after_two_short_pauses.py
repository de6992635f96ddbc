"""A scroll survives while its holders are never outside the cluster for 30 s (R9, T1; docs/api.md).

Trigger: both searchers are paused twice for 16 s, one minute apart, and serve a page between the pauses.
Cause: `sweep_records` deletes a record that was `Unreachable` in two consecutive sweeps, whatever happened between
them, and `check_record` then answers 404 although both searchers hold the snapshot.
Control: the second pause lies between two sweeps.
"""

# Duration: 130 s

import signal
import time
from typing import Any

from local_cluster import encode_bulk, send_with_retries
from membership_support import DynamicCluster
from reads_support import require_status
from script_support import run_script

PAUSE_SECONDS = 16


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with DynamicCluster() as cluster:
        cluster.start_node("coordinator")
        port, searchers = cluster.start_node("indexer").port, cluster.start_nodes("searcher", 2)
        cluster.wait_until_ready()
        # The indexer sweeps every 60 s from its start.
        start_time, statuses = time.monotonic(), []

        def sleep_until(elapsed_seconds: float) -> None:
            time.sleep(max(0, start_time + elapsed_seconds - time.monotonic()))

        bulk = encode_bulk([{"index": {}}, {"message": "line"}] * 10)
        require_status(send_with_retries(port, "POST", "/logs/_bulk", bulk))
        page = require_status(send_with_retries(port, "POST", "/logs/_search?scroll=1h&size=2"))
        body = {"scroll_id": page["_scroll_id"], "scroll": "1h"}
        for pause_start_seconds in (46, 80 if is_control else 106):
            sleep_until(pause_start_seconds)
            for searcher in searchers:
                searcher.process.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            for searcher in searchers:
                searcher.process.send_signal(signal.SIGCONT)
            cluster.wait_until_ready()
            statuses.append(send_with_retries(port, "POST", "/_search/scroll", body).status)
        sleep_until(125)
        statuses.append(send_with_retries(port, "POST", "/_search/scroll", body).status)
        return [200] * 3, statuses


run_script(check_behaviour)
