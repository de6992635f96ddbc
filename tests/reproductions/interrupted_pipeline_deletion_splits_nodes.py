"""A deletion of a pipeline applies on all nodes or on none, also if the node that received it is killed.

Trigger: that node is killed between the deletion's two changes of the catalog. In the control it is killed after its
response.
"""

# Runs: only when named

import time
from concurrent.futures import ThreadPoolExecutor

from history_support import FaultCluster, send_http, send_until_answered
from script_support import run_script

PATH = "/_ingest/pipeline/enrich"
KILL_DELAYS = [0.3, 0.4, 0.25, 0.35, 0.45, 0.2] * 2
# An administrative change without a response is ordered within 30 s.
SETTLING_SECONDS = 35


def check_behaviour(is_control: bool) -> tuple[int, int]:
    with FaultCluster(1, 2, 1, "cloud") as cluster, ThreadPoolExecutor(1) as executor:
        killed_node, other_node = cluster.list_running_nodes("searcher")
        ports = [killed_node.port, other_node.port]
        for delay in KILL_DELAYS:
            pipeline = {"processors": [{"set": {"field": "team", "value": "a"}}]}
            assert send_until_answered(other_node.port, "PUT", PATH, pipeline).status == 200
            assert [send_until_answered(port, "GET", PATH).status for port in ports] == [200, 200]
            deletion = executor.submit(send_http, killed_node.port, "DELETE", PATH)
            if is_control:
                assert deletion.result().status == 200
            else:
                time.sleep(delay)
            killed_node.stop_process()
            killed_node.start_process()
            time.sleep(2)
            if len({send_until_answered(port, "GET", PATH).status for port in ports}) > 1:
                time.sleep(SETTLING_SECONDS)
                break
        outcomes = set()
        for port in ports:
            listing = send_until_answered(port, "GET", PATH)
            write = send_until_answered(port, "POST", "/logs/_doc?pipeline=enrich", {})
            print(f"port {port}: GET of the pipeline {listing.status}, a write with it {write.status}")
            outcomes.add((listing.status, write.status))
        return 1, len(outcomes)


run_script(check_behaviour)
