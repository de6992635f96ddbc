"""Health is not green while no indexer reaches one of several stores.

Trigger: of two blob services, the one without `meta/coordinator` is killed. Searches of indexes with segments in it get
503 for as long as it is down, and `_cluster/health` stays green.
Control: the store is not killed, so the health is green and every search succeeds.
"""

# Duration: 60 s

import time
from concurrent.futures import ThreadPoolExecutor

from known_support import require_success, send_http
from local_cluster import encode_bulk
from operator_support import Bucket, ManualCluster, start_nodes, stop_gracefully
from script_support import run_reproduction

INDEX_NAMES = [f"logs-{number}" for number in range(32)]
OUTAGE_SECONDS = 30


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster, ThreadPoolExecutor(len(INDEX_NAMES)) as pool:
        data_store = cluster.start_second_store(cluster.store.port + 1)
        record_bucket = Bucket(cluster.store.port)
        nodes = cluster.start_cluster(f"{Bucket(data_store.port).url},{record_bucket.url}", indexer_count=2)
        assert record_bucket.get_object("meta/coordinator")
        port, document = nodes[1].port, {"@timestamp": int(time.time() - 86_400) * 1_000}
        lines = [line for name in INDEX_NAMES for line in ({"index": {"_index": name}}, document)]
        require_success(port, "POST", "/_bulk", encode_bulk(lines))
        stop_gracefully(nodes)
        for node in nodes:
            node.erase_disk()
        start_nodes(nodes)
        time.sleep(8)
        if not is_control:
            data_store.stop_process()
        time.sleep(OUTAGE_SECONDS)
        statuses = pool.map(lambda name: send_http(port, "GET", f"/{name}/_search").status, INDEX_NAMES)
        failure_count = sum(status != 200 for status in statuses)
        health = require_success(port, "GET", "/_cluster/health")["status"]
        assert bool(failure_count) != is_control, f"failure_count is {failure_count}"
        summary = f"health: {health}; {failure_count} of {len(INDEX_NAMES)} searches failed"
        return (health == "green") == is_control, summary


if __name__ == "__main__":
    run_reproduction(check_behaviour)
