"""Writes and searches continue when the leader loses only its links to the indexers.

Trigger: the links between the leader and both indexers are cut. The searcher, the standby and the store
still reach the indexers, which keep serving their shards. With one indexer, this is a single link. Needs
`nft` and a network namespace.
Control: the leader is cut off from every node.
"""

import time

from local_cluster import send_request, send_with_retries
from membership_support import DynamicCluster
from script_support import run_reproduction


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster(has_link_faults=True) as cluster:
        cluster.start_nodes("coordinator", 2)
        indexers, searcher = cluster.start_nodes("indexer", 2), cluster.start_node("searcher")
        cluster.wait_until_ready()
        time.sleep(3)
        assert (
            send_with_retries(searcher.port, "POST", "/logs/_doc?refresh=true", {"message": "line"}).status
            == 201
        )
        leader = cluster.find_leader()
        cluster.partition_nodes(
            [leader], [node for node in cluster.nodes if node is not leader] if is_control else indexers
        )
        time.sleep(10)
        write = send_request(searcher.port, "POST", "/logs/_doc", {"message": "line"})
        search = send_request(searcher.port, "GET", "/logs/_search")
    reason = f": {search.body['error']['reason']}" if search.status == 503 else ""
    return (write.status, search.status) == (201, 200), (
        f"expected 201 for a write and 200 for a search; actual: {write.status} and {search.status}{reason}"
    )


run_reproduction(check_behaviour)
