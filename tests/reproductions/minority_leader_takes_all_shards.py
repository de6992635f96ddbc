"""A leader that reaches only one of five indexers does not move every shard to it.

Trigger: the links between the leading coordinator and four of five indexers are cut. A standby reaches
every node, and all reach the store. The control cuts the leader off from every node, so that it resigns.
Needs root and nft, in a network namespace that has only loopback.
"""

# Duration: 80 s

import time
from typing import Any

from known_support import KnownCluster, require_success, send_http
from script_support import run_script

INDEXER_COUNT = 5


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    arguments = {"coordinator": ["--shards-per-indexer=2"]}
    with KnownCluster(
        has_network_faults=True, indexer_count=INDEXER_COUNT, role_arguments=arguments
    ) as cluster:
        leader, indexers = cluster.get_node("coordinator"), cluster.list_running_nodes("indexer")
        port = cluster.get_node("searcher").port
        cluster.create_node("coordinator").start_process()

        def count_owners() -> int:
            return len({row["node"] for row in require_success(port, "GET", "/_cat/owners?format=json")})

        deadline = time.monotonic() + 60
        while count_owners() < INDEXER_COUNT:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{count_owners()} of {INDEXER_COUNT} indexers own shards")
            time.sleep(1)
        time.sleep(5)
        cut_nodes = [node for node in cluster.nodes if node is not leader] if is_control else indexers[1:]
        cluster.cut_links([(leader, node) for node in cut_nodes] + [(node, leader) for node in cut_nodes])
        time.sleep(40)
        print("health:", require_success(port, "GET", "/_cluster/health")["status"])
        print(
            "/_ready of the indexers:", [send_http(node.port, "GET", "/_ready").status for node in indexers]
        )
        responses = [send_http(node.port, "POST", "/logs/_doc", {}) for node in indexers]
        print(
            "a write through each:",
            [response.status for response in responses],
            str(responses[-1].body)[:300],
        )
        return {"owner_count": INDEXER_COUNT}, {"owner_count": count_owners()}


if __name__ == "__main__":
    run_script(check_behaviour)
