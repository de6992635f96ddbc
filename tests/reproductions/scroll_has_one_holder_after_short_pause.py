"""A scroll that was opened during a 1 s pause of one searcher survives the later loss of the other.

Trigger: two searchers. One is paused for 1 s while the scroll opens, and is healthy for 5 s before the
other is killed.

`--control` omits the pause.
"""

import signal
import threading
import time
from typing import Any

from local_cluster import LocalCluster, encode_bulk, send_with_retries
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster(searcher_count=2) as cluster:
        killed_searcher, paused_searcher = cluster.list_running_nodes("searcher")
        port = cluster.list_running_nodes("indexer")[0].port
        send_with_retries(
            port, "POST", "/app/_bulk?refresh=true", encode_bulk([{"index": {}}, {"message": "line"}] * 30)
        )
        if not is_control:
            paused_searcher.process.send_signal(signal.SIGSTOP)
            threading.Timer(1, paused_searcher.process.send_signal, [signal.SIGCONT]).start()
        scroll_id = send_with_retries(killed_searcher.port, "POST", "/app/_search?scroll=10m").body[
            "_scroll_id"
        ]
        time.sleep(6)
        killed_searcher.stop_process()
        response = send_with_retries(
            port, "POST", "/_search/scroll", {"scroll": "10m", "scroll_id": scroll_id}
        )
    return "status 200", f"status {response.status}"


run_script(compute_results)
