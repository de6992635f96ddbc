"""An alert fires while no coordinator reaches the store (`DunlinNoLeader` in docs/operations.md names that cause).

Trigger: a proxy holds the store requests of both coordinators, as a firewall that drops packets would. No failed indexer
can be replaced and no node can join, but the conditions of `DunlinNoLeader` and `DunlinStoreFailing` stay false.
Control: both coordinators are killed instead.
"""

# Duration: 110 s

import threading
import time

from local_cluster import read_metrics, send_request
from operator_support import Bucket, ManualCluster, StoreProxy, wait_until_green
from script_support import run_reproduction, wait_until

FAULT_SECONDS, INDEXER_COUNT, MAX_FAILURE_SHARE = 70, 6, 0.05


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        is_blocked, proxy_port, store_url = (
            threading.Event(),
            cluster.store.port + 1,
            Bucket(cluster.store.port).url,
        )
        StoreProxy(
            proxy_port, cluster.store.port, lambda *_: time.sleep(600) if is_blocked.is_set() else None
        )
        coordinators = [
            cluster.start_node("coordinator", Bucket(proxy_port).url, arguments=["--shards-per-indexer=1"])
            for _ in range(2)
        ]
        for role in ["searcher"] + ["indexer"] * INDEXER_COUNT:
            cluster.start_node(role, store_url)
        wait_until_green(cluster.nodes)

        def sum_metric(name: str) -> float:
            return sum(read_metrics(node.port).get(name, 0) for node in cluster.nodes)

        if is_control:
            for coordinator in coordinators:
                coordinator.stop_process()
        else:
            is_blocked.set()
        names = ["dunlin_store_errors_total", "dunlin_store_requests_total"]
        initial_counts = [sum_metric(name) for name in names]
        time.sleep(FAULT_SECONDS)
        error_count, request_count = (sum_metric(name) - count for name, count in zip(names, initial_counts))
        leader_count, failure_share = sum_metric("dunlin_coordinator_is_leader"), error_count / request_count
        searcher = cluster.start_node("searcher", store_url)
        has_joined = wait_until(lambda: send_request(searcher.port, "GET", "/_ready").status == 200, 20)
        summary = (
            f"leader_count: {leader_count}; failure_share: {failure_share:.3f}; has_joined: {has_joined}"
        )
        return leader_count == 0 or failure_share > MAX_FAILURE_SHARE, summary


if __name__ == "__main__":
    run_reproduction(check_behaviour)
