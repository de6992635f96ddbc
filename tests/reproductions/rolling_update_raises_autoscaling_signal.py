"""A rolling update of an idle cluster does not raise the autoscaling signal, even when it replaces the leader.

Trigger: as in `helm upgrade`, which rolls the three Deployments at once, one new node of each role starts.
The old leader is drained first, and the old indexer and searcher 3 s later.
Control: the leader is not replaced.
"""

import signal
import time
from typing import Any

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, stop_gracefully, wait_until_green
from script_support import run_reproduction


def read_desired_counts(port: int) -> dict[str, Any]:
    response = send_with_retries(port, "GET", "/_autoscaling")
    return {tier: response.body[tier]["desired"] for tier in ("indexers", "searchers")}


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        url = Bucket(cluster.store.port).url
        leader, old_searcher, old_indexer, _ = cluster.start_cluster(url, indexer_count=2)
        searcher = cluster.start_node("searcher", url)
        time.sleep(17)
        initial_counts = read_desired_counts(searcher.port)
        wait_until_green([cluster.start_node(role, url) for role in ("coordinator", "indexer", "searcher")])
        time.sleep(2)
        if not is_control:
            leader.stop_process(signal.SIGTERM)
        time.sleep(3)
        stop_gracefully([old_searcher, old_indexer])
        time.sleep(12)
        final_counts = read_desired_counts(searcher.port)
        return final_counts == initial_counts, f"expected the signal {initial_counts}, actual {final_counts}"


run_reproduction(check_behaviour)
