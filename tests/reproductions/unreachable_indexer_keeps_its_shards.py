"""The shards of an indexer that heartbeats, but that no peer can connect to, move to another indexer.

Trigger: connections from all other nodes to one indexer are dropped. The control drops its outbound
connections too. Needs root and nft, in a network namespace that has only loopback.
"""

import sys
import time

from history_support import FaultCluster, send_http, send_until_answered

RECOVERY_SECONDS = 30


def run_test(cuts_both_directions: bool) -> tuple[int, str]:
    with FaultCluster(indexer_count=3, role_arguments={"coordinator": ["--shards-per-indexer=1"]}) as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        assert send_until_answered(port, "PUT", "/logs/_doc/1", {"message": "a"}).status == 201
        time.sleep(5)
        (shard,) = send_until_answered(port, "GET", "/_cat/shards/logs?format=json").body
        owner = next(node for node in cluster.nodes if shard["node"].endswith(f":{node.port}"))
        others = [node for node in cluster.nodes if node is not owner]
        cluster.cut_links(
            [(node, owner) for node in others] + [(owner, node) for node in others if cuts_both_directions]
        )
        deadline = time.monotonic() + RECOVERY_SECONDS
        while True:
            status = send_http(port, "GET", "/logs/_doc/1").status
            if status == 200 or time.monotonic() > deadline:
                return status, send_http(port, "GET", "/_cluster/health").body["status"]
            time.sleep(0.5)


if __name__ == "__main__":
    try:
        status, health = run_test("--control" in sys.argv)
    except Exception as error:
        print(f"the harness failed: {error!r}")
        sys.exit(2)
    print(f"get within {RECOVERY_SECONDS} s of the cut: expected 200, actual {status}; health was {health}")
    sys.exit(0 if status == 200 else 1)
