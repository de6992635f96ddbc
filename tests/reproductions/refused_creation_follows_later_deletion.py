"""The creation of an index that got 503 is ordered before a deletion that is sent after that response.

Trigger: the store completes no upload until the deletion is answered, or for 5 s after it was sent. In the control it
recovers before the deletion is sent.
"""

# Runs: only when named

import time
from concurrent.futures import ThreadPoolExecutor, wait

from history_support import FaultCluster, send_http, send_until_answered
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[int, int]:
    with FaultCluster() as cluster, ThreadPoolExecutor(1) as executor:
        port = cluster.list_running_nodes("searcher")[0].port
        cluster.set_store_faults({"upload_bytes_per_second": 1})
        creation = send_http(port, "PUT", "/logs", {"settings": {"retention": "1h"}}, timeout=60)
        assert creation.status == 503
        if is_control:
            cluster.set_store_faults({"upload_bytes_per_second": 0})
            time.sleep(10)
        deletion = executor.submit(send_until_answered, port, "DELETE", "/logs")
        wait([deletion], timeout=5)
        cluster.set_store_faults({"upload_bytes_per_second": 0})
        print(f"the deletion returned {deletion.result().status}")
        assert deletion.result().status in (200, 404)
        time.sleep(10)
        return 404, send_until_answered(port, "GET", "/logs/_settings").status


run_script(check_behaviour)
