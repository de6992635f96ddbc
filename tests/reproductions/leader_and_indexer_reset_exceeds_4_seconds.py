"""When the machine of the leader and an indexer loses its peers, requests to other nodes wait at most 4 s.

Trigger: the leader and one of three indexers are cut off by a firewall that resets connections, but reach the store.
Control: the standby is cut off in place of the leader.
"""

# Cores: exclusive

import time

from local_cluster import encode_bulk, send_request, send_with_retries
from membership_support import DynamicCluster
from script_support import run_reproduction

MAX_WAIT_SECONDS = 4.0


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster("cloud", has_link_faults=True) as cluster:
        coordinators, indexers = cluster.start_nodes("coordinator", 2), cluster.start_nodes("indexer", 3)
        port = cluster.start_node("searcher").port
        cluster.wait_until_ready()
        time.sleep(6)
        # The index has shards on every indexer.
        send_with_retries(port, "PUT", "/logs", {"settings": {"number_of_shards": 23}})
        bulk = encode_bulk(line for number in range(100) for line in ({"index": {"_id": str(number)}}, {}))
        assert send_with_retries(port, "POST", "/logs/_bulk", bulk).status == 200
        assert send_with_retries(port, "GET", "/logs/_search").status == 200
        time.sleep(5)
        leader = cluster.find_leader()
        machine = [next(node for node in coordinators if (node is leader) != is_control), indexers[1]]
        cluster.partition_nodes(
            machine, [node for node in cluster.nodes if node not in machine], "reject with tcp reset"
        )
        response = send_request(port, "GET", "/logs/_search?wait_for_writes=true", timeout=20.0)
    duration = response.end_time - response.start_time
    return response.status == 200 and duration <= MAX_WAIT_SECONDS, (
        f"expected status 200 within {MAX_WAIT_SECONDS} s; actual: status {response.status} after {duration:.1f} s"
    )


run_reproduction(check_behaviour)
