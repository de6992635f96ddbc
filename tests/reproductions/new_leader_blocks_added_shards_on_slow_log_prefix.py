"""One slow log prefix fails no request while indexers are added, also across a change of leader.

Trigger: an unused log prefix stops answering, the cluster grows from 1 to 3 indexers, and the leader is killed just after
it has added shards. A standby takes over.
Control: no prefix is slow.
"""

# Duration: 70 s

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, index_documents, send_http
from local_cluster import read_metrics
from operator_support import Bucket
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(profile="cloud", coordinator_count=2) as cluster:
        port = cluster.get_node("searcher").port
        index_documents(port, "logs", {1: {}})

        def has_added_shards() -> bool:
            health = send_http(port, "GET", "/_cluster/health").body
            return health["active_shards"] + health["unassigned_shards"] > 8

        used_prefixes = {key.split("/")[0] for key in Bucket(cluster.store.port).list_keys("log-")}
        slow_prefix = min({f"log-{number}" for number in range(4)} - used_prefixes)
        if not is_control:
            cluster.set_store_faults({"slow_prefixes": {slow_prefix: 600_000}})
        coordinators = cluster.list_running_nodes("coordinator")
        leader = max(coordinators, key=lambda node: read_metrics(node.port)["dunlin_coordinator_is_leader"])
        for _ in range(2):
            cluster.create_node("indexer").start_process()
        assert wait_until(has_added_shards, 30, 0.02)
        leader.stop_process()
        time.sleep(45)
        with ThreadPoolExecutor(24) as pool:
            responses = pool.map(
                lambda number: send_http(port, "POST", f"/logs-{number}/_doc", {}), range(24)
            )
            statuses = Counter(response.status for response in responses)
        return ("green", {201: 24}), (
            send_http(port, "GET", "/_cluster/health").body["status"],
            dict(statuses),
        )


if __name__ == "__main__":
    run_script(check_behaviour)
