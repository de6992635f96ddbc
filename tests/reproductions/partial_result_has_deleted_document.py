"""A partial result has no document that was deleted 5 s or more before the search.

Trigger: the leading coordinator, its only indexer and a searcher are cut off together from the store and
from new nodes, which take over and delete a document. The control cuts only the indexer and the searcher
off. Needs root and nft, in a network namespace that has only loopback.
"""

import sys
import time

from history_support import FaultCluster, send_http, send_until_answered


def run_test(cuts_leader: bool) -> int:
    with FaultCluster() as cluster:
        old_side = list(cluster.nodes if cuts_leader else cluster.nodes[1:])
        old_port = cluster.list_running_nodes("searcher")[0].port
        assert (
            send_until_answered(old_port, "PUT", "/logs/_doc/1?refresh=true", {"message": "a"}).status == 201
        )
        assert send_until_answered(old_port, "GET", "/logs/_search").body["hits"]["hits"]
        new_nodes = [cluster.create_node(role) for role in ("coordinator", "indexer")]
        new_side = [node for node in cluster.nodes if node not in old_side]
        links = [(old, new) for old in old_side for new in new_side]
        cluster.cut_links(
            links + [(new, old) for old, new in links] + [(old, cluster.store) for old in old_side]
        )
        for node in new_nodes:
            node.start_process()
        assert send_until_answered(new_nodes[1].port, "DELETE", "/logs/_doc/1").status in (200, 404)
        time.sleep(6)
        response = send_http(old_port, "GET", "/logs/_search?allow_partial_search_results=true")
        return len(response.body["hits"]["hits"]) if response.status == 200 else 0


if __name__ == "__main__":
    try:
        hit_count = run_test("--control" not in sys.argv)
    except Exception as error:
        print(f"the harness failed: {error!r}")
        sys.exit(2)
    print(f"partial search on the old side 6 s after the delete: expected 0 hits, actual {hit_count}")
    sys.exit(1 if hit_count else 0)
