"""Dead indexers do not count towards a "more than doubled" cluster, which gets more shards at once.

Trigger: both indexers and the searcher are killed while the coordinator runs, as when their node pool is
lost. Three indexers then start on new addresses. They call for at most 24 shards.
Control: the searcher survives, so the dead indexers are removed first.
"""

import time

from membership_support import DynamicCluster, get_health
from script_support import run_reproduction

MAX_SHARD_COUNT = 24


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster() as cluster:
        cluster.start_node("coordinator")
        indexers, searcher = cluster.start_nodes("indexer", 2), cluster.start_node("searcher")
        cluster.wait_until_ready()
        # A new cluster adds shards at once for 15 s.
        time.sleep(17)
        assert get_health(searcher)["active_shards"] == 16
        for node in indexers + ([] if is_control else [searcher]):
            node.stop_process()
        time.sleep(5)
        cluster.start_nodes("indexer", 3)
        new_searcher = cluster.start_node("searcher")
        time.sleep(8)
        cluster.wait_until_ready()
        health = get_health(new_searcher)
    return health["active_shards"] <= MAX_SHARD_COUNT, (
        f"expected at most {MAX_SHARD_COUNT} shards; actual: {health['active_shards']} for {health['number_of_data_nodes']} indexers"
    )


run_reproduction(check_behaviour)
