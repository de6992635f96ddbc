"""SIGTERM loses no usage count if the store accepts the node's last counts (S28), also of a write that got 503.

Trigger: the log prefixes stall, a bulk gets 503, and the node that received it is drained before the stall ends.
The lines are then stored, so another node must count them.
Control: the node is drained after the stall has ended.
"""

# Duration: 30 s

import signal
import time
from typing import Any

from known_support import send_http
from local_cluster import encode_bulk, send_with_retries
from operator_support import Bucket, ManualCluster
from script_support import run_script


def check_behaviour(is_control: bool, ends_stall_during_drain: bool = False) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        url = Bucket(cluster.store.port).url
        drained_node = cluster.start_node("searcher", url)
        port = cluster.start_cluster(url)[1].port
        bulk = encode_bulk([{"create": {}}, {"message": "line"}] * 100)
        assert send_with_retries(drained_node.port, "POST", "/logs/_bulk", bulk).status == 200
        cluster.set_store_faults({"slow_prefixes": {f"log-{number}": 60_000 for number in range(4)}})
        assert send_http(drained_node.port, "POST", "/logs/_bulk", bulk).status == 503
        if not is_control and ends_stall_during_drain:
            drained_node.process.send_signal(signal.SIGTERM)
            time.sleep(3)
        elif not is_control:
            drained_node.stop_process(signal.SIGTERM)
        cluster.set_store_faults({"slow_prefixes": {}})
        time.sleep(10)
        drained_node.stop_process(signal.SIGTERM)
        stored_count = send_with_retries(port, "GET", "/logs/_count?wait_for_writes=true").body["count"]
        assert send_with_retries(port, "POST", "/_usage/flush").status == 200
        row = send_with_retries(port, "GET", "/_cat/usage/indices/logs?format=json").body[0]
        print("has a warning:", "may be lost" in drained_node.read_log())
        return {"total.lines": stored_count}, {"total.lines": int(row["total.lines"])}


if __name__ == "__main__":
    run_script(check_behaviour)
