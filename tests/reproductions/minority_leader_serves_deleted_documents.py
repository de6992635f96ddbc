"""When the leader is cut off with one of three indexers, partial results on that side have no deleted document.

Trigger: a zone with the leader, one of three indexers and one searcher loses the other nodes and the
store. The standby and the other two indexers take over, and a document is deleted there. 8 s later, the
searcher in the zone searches for it with `allow_partial_search_results=true`. Needs `nft` and a network
namespace.
Control: the zone has the standby in place of the leader.
"""

import time

from local_cluster import send_request, send_with_retries
from membership_support import DynamicCluster
from script_support import run_reproduction

SEARCH_PATH = "/logs/_search?allow_partial_search_results=true"


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster(has_link_faults=True) as cluster:
        coordinators, indexers = cluster.start_nodes("coordinator", 2), cluster.start_nodes("indexer", 3)
        zone_searcher, other_searcher = cluster.start_nodes("searcher", 2)
        cluster.wait_until_ready()
        time.sleep(3)
        assert (
            send_with_retries(
                zone_searcher.port, "PUT", "/logs/_doc/1?refresh=true", {"message": "line"}
            ).status
            == 201
        )
        assert send_with_retries(zone_searcher.port, "GET", SEARCH_PATH).body["hits"]["total"]["value"] == 1
        owner_address = send_with_retries(zone_searcher.port, "GET", "/_cat/shards/logs?format=json").body[0][
            "node"
        ]
        owner = next(node for node in indexers if owner_address.endswith(f":{node.port}"))
        leader = cluster.find_leader()
        zone = [next(node for node in coordinators if (node is leader) != is_control), owner, zone_searcher]
        cluster.partition_nodes(zone, [node for node in cluster.nodes if node not in zone])
        cluster.block_links(zone, [cluster.store.port])

        deletion = send_with_retries(other_searcher.port, "DELETE", "/logs/_doc/1?refresh=true")
        assert deletion.status in (200, 404), deletion
        assert send_with_retries(other_searcher.port, "GET", SEARCH_PATH).body["hits"]["total"]["value"] == 0
        time.sleep(8)
        response = send_request(zone_searcher.port, "GET", SEARCH_PATH, timeout=30.0)
    assert response.status in (200, 503), response
    ids = [hit["_id"] for hit in response.body["hits"]["hits"]] if response.status == 200 else []
    return not ids, (
        f"expected no hit {response.start_time - deletion.end_time:.0f} s after the acknowledged delete; "
        f"actual: status {response.status} with ids {ids}"
    )


run_reproduction(check_behaviour)
