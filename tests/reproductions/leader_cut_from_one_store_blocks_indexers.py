"""A restarted indexer that reaches every store and both coordinators joins the cluster.

Trigger: with two store URLs, the leader alone loses its connection to the store that does not hold `meta/`.
The indexer is then restarted.
Control: the leader keeps its connection.
"""

import signal
import threading
from typing import Any

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, StoreProxy, send_on_new_connection
from script_support import run_script, wait_until

JOIN_TIMEOUT_SECONDS = 45
# With two URLs, `meta/` is in the store with this index.
RECORD_STORE_INDEX = 1


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        is_link_down, proxy_port = threading.Event(), cluster.store.port + 1
        StoreProxy(proxy_port, cluster.store.port, lambda *_: (502, b"") if is_link_down.is_set() else None)
        buckets = [Bucket(cluster.store.port, f"store-{index}") for index in range(2)]
        leader_buckets = [Bucket(proxy_port, f"store-{index}") for index in range(2)]
        leader_buckets[RECORD_STORE_INDEX] = buckets[RECORD_STORE_INDEX]
        leader = cluster.start_node("coordinator", ",".join(bucket.url for bucket in leader_buckets))
        send_with_retries(leader.port, "GET", "/_ready")
        assert buckets[RECORD_STORE_INDEX].get_object("meta/coordinator"), "RECORD_STORE_INDEX is incorrect"
        _standby, searcher, indexer = cluster.start_cluster(",".join(bucket.url for bucket in buckets))
        assert send_with_retries(searcher.port, "POST", "/logs/_doc", {"message": "first"}).status == 201
        if not is_control:
            is_link_down.set()
        indexer.stop_process(signal.SIGKILL)
        indexer.start_process()
        is_ready = wait_until(
            lambda: send_on_new_connection(indexer.port, "GET", "/_ready").status == 200, JOIN_TIMEOUT_SECONDS
        )
        is_written = wait_until(
            lambda: send_on_new_connection(searcher.port, "POST", "/logs/_doc", {}).status == 201, 15
        )
        print(indexer.read_log().splitlines()[-1])
        return {"is_ready": True, "is_written": True}, {"is_ready": is_ready, "is_written": is_written}


if __name__ == "__main__":
    run_script(check_behaviour)
