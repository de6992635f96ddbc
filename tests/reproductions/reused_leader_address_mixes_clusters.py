"""Nodes do not join another cluster whose coordinator has the address that their own leader last had.

Trigger: two clusters on different prefixes have the same secret (none here). `staging` is stopped, and the
coordinator of `production` later gets its leader's address, as with a reused pod IP. `staging` is then
started again, an indexer first.
Control: the coordinator of `production` has another address.
"""

import time

from local_cluster import send_request
from operator_support import (
    Bucket,
    ManualCluster,
    search_documents,
    start_nodes,
    stop_gracefully,
    wait_until_green,
    write_documents,
)
from script_support import run_reproduction

INDEXES = [f"logs-{number}" for number in range(7)]


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        staging, production = Bucket(cluster.store.port, "staging"), Bucket(cluster.store.port, "production")
        staging_nodes = cluster.start_cluster(staging.url)
        stop_gracefully(staging_nodes)
        nodes = [
            cluster.start_node("coordinator", production.url, None if is_control else staging_nodes[0].port)
        ]
        nodes += [cluster.start_node(role, production.url) for role in ("searcher", "indexer")]
        wait_until_green(nodes)
        port = nodes[1].port
        acknowledged = write_documents(port, [(index, "initial") for index in INDEXES])
        # In its first 15 s a cluster gives a new indexer new shards instead of existing ones.
        time.sleep(16)
        staging_indexer = cluster.start_node("indexer", staging.url)
        time.sleep(8)
        _, found = search_documents(port, "logs-*")
        print(
            f"production's search with the indexer of staging running: {found and len(found)} of {len(acknowledged)} hits"
        )
        acknowledged |= write_documents(port, [(index, "later") for index in INDEXES], send_request)
        stop_gracefully([staging_indexer])
        stop_gracefully(nodes)
        start_nodes(nodes)
        response, found = search_documents(port, "logs-*")
        assert found is not None, response
        lost_count = len(acknowledged - found)
        return (
            lost_count == 0,
            f"expected 0 of {len(acknowledged)} acknowledged writes missing, actual {lost_count}",
        )


run_reproduction(check_behaviour)
