"""In a partition with one of two indexers on each side, the side with most searchers serves within 4 s (operations.md).

Trigger: the standby, an indexer and 5 of 12 searchers lose their peers but reach the store. The 5 are among the 8
searchers with the lowest node ids, which are random.
Control: they are the 5 with the highest ids.
"""

# Cores: exclusive

import re
import time

from local_cluster import encode_bulk, send_request, send_with_retries
from membership_support import DynamicCluster
from script_support import run_reproduction

MAX_WAIT_SECONDS, OBSERVATION_SECONDS, ISOLATED_SEARCHER_COUNT = 4.0, 30, 5


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster("cloud", has_link_faults=True) as cluster:
        coordinators, indexers = cluster.start_nodes("coordinator", 2), cluster.start_nodes("indexer", 2)
        searchers = cluster.start_nodes("searcher", 12)
        cluster.wait_until_ready()
        searchers.sort(
            key=lambda node: re.findall(r"started role=\w+ id=(\w+)", node.read_log()), reverse=is_control
        )
        port = searchers[-1].port
        time.sleep(6)
        # The index has shards on every indexer.
        send_with_retries(port, "PUT", "/logs", {"settings": {"number_of_shards": 15}})
        bulk = encode_bulk(line for number in range(100) for line in ({"index": {"_id": str(number)}}, {}))
        assert send_with_retries(port, "POST", "/logs/_bulk", bulk).status == 200
        assert send_with_retries(port, "GET", "/logs/_search").status == 200
        time.sleep(5)
        leader = cluster.find_leader()
        standby = next(node for node in coordinators if node is not leader)
        minority = [standby, indexers[1], *searchers[:ISOLATED_SEARCHER_COUNT]]
        cluster.partition_nodes(minority, [node for node in cluster.nodes if node not in minority])
        deadline, failures = time.monotonic() + OBSERVATION_SECONDS, []
        while time.monotonic() < deadline:
            response = send_request(port, "GET", "/logs/_search?wait_for_writes=true", timeout=20.0)
            duration = response.end_time - response.start_time
            if response.status != 200 or duration > MAX_WAIT_SECONDS:
                failures.append((response.status, round(duration, 1)))
            time.sleep(0.2)
        has_standby_won = cluster.find_leader() is standby
    return (
        not failures,
        f"expected status 200 within {MAX_WAIT_SECONDS} s; actual: {failures=}, {has_standby_won=}",
    )


run_reproduction(check_behaviour)
