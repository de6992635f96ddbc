"""A leader that reaches no indexer or searcher is replaced, even if it hears from one standby.

Trigger: of three coordinators, the leader and one standby are cut off from all other nodes, but not from
the store, as when their zone loses its peering. The third coordinator reaches every indexer and the store.
An indexer then dies. Needs `nft` and a network namespace.
Control: only the leader is cut off, so it resigns.
"""

import time

from local_cluster import send_request, send_with_retries
from membership_support import DynamicCluster, get_health
from script_support import run_reproduction, wait_until

RECOVERY_TIMEOUT = 30.0


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster(has_link_faults=True) as cluster:
        coordinators, indexers = cluster.start_nodes("coordinator", 3), cluster.start_nodes("indexer", 2)
        searcher = cluster.start_node("searcher")
        cluster.wait_until_ready()
        time.sleep(3)
        # The index has shards on both indexers.
        send_with_retries(searcher.port, "PUT", "/logs", {"settings": {"number_of_shards": 15}})
        assert (
            send_with_retries(searcher.port, "POST", "/logs/_doc?refresh=true", {"message": "line"}).status
            == 201
        )
        leader = cluster.find_leader()
        isolated_nodes = [leader] + (
            [] if is_control else [next(node for node in coordinators if node is not leader)]
        )
        cluster.partition_nodes(
            isolated_nodes, [node for node in cluster.nodes if node not in isolated_nodes]
        )
        time.sleep(10)
        indexers[1].stop_process()

        def is_searchable() -> bool:
            return send_request(searcher.port, "GET", "/logs/_search?wait_for_writes=true").status == 200

        has_recovered = wait_until(is_searchable, RECOVERY_TIMEOUT, 0.5)
        return has_recovered, (
            f"expected a failover within {RECOVERY_TIMEOUT} s; actual: has_recovered={has_recovered}, "
            f"health={get_health(searcher).get('status')}, the isolated coordinator leads={cluster.find_leader() is leader}"
        )


run_reproduction(check_behaviour)
