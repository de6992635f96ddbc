"""When an indexer loses only the store, requests to other nodes wait at most 4 s.

Trigger: the packets from one of three indexers to the store are dropped. Needs `nft` and a network namespace.
Control: it loses its peers too.
"""

# Cores: exclusive

import time

from local_cluster import encode_bulk, send_request, send_with_retries
from membership_support import DynamicCluster
from script_support import run_reproduction

MAX_WAIT_SECONDS = 4.0


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster(has_link_faults=True) as cluster:
        cluster.start_node("coordinator")
        victim, port = cluster.start_nodes("indexer", 3)[1], cluster.start_node("searcher").port
        cluster.wait_until_ready()
        time.sleep(6)
        # The index has shards on every indexer.
        send_with_retries(port, "PUT", "/logs", {"settings": {"number_of_shards": 23}})
        bulk = encode_bulk(line for number in range(100) for line in ({"index": {"_id": str(number)}}, {}))
        assert send_with_retries(port, "POST", "/logs/_bulk", bulk).status == 200
        cluster.block_links([victim], [cluster.store.port])
        if is_control:
            cluster.partition_nodes([victim], [node for node in cluster.nodes if node is not victim])
        response = send_request(port, "POST", "/logs/_bulk?refresh=true", bulk, timeout=20.0)
    duration = response.end_time - response.start_time
    return response.status == 200 and duration <= MAX_WAIT_SECONDS, (
        f"expected status 200 within {MAX_WAIT_SECONDS} s; actual: status {response.status} after {duration:.1f} s"
    )


run_reproduction(check_behaviour)
