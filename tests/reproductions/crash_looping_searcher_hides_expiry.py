"""An expired point in time gets 404 while an unrelated searcher keeps crashing (api.md).

Trigger: after the point in time has expired on both of its running holders, a third searcher starts, and is killed and
restarted at the same address every 20 s.
Control: the third searcher is killed only once.
"""

# Duration: 110 s

import time
from typing import Any

from local_cluster import send_request, send_with_retries
from membership_support import DynamicCluster
from script_support import run_script

CRASH_COUNT, CRASH_INTERVAL_SECONDS = 4, 20


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with DynamicCluster() as cluster:
        cluster.start_node("coordinator")
        cluster.start_node("indexer")
        port = cluster.start_nodes("searcher", 2)[0].port
        cluster.wait_until_ready()
        send_with_retries(port, "POST", "/logs/_doc?refresh=true", {})
        point_in_time_id = send_with_retries(port, "POST", "/logs/_pit?keep_alive=1s").body["id"]
        time.sleep(8)
        searcher = cluster.start_node("searcher")
        for crash_index in range(CRASH_COUNT):
            send_with_retries(searcher.port, "GET", "/_ready")
            if crash_index == 0 or not is_control:
                searcher.stop_process()
                searcher.start_process()
            time.sleep(CRASH_INTERVAL_SECONDS)
        response = send_request(port, "POST", "/_search", {"pit": {"id": point_in_time_id}}, timeout=30)
        return 404, response.status


if __name__ == "__main__":
    run_script(check_behaviour)
