"""When the machine of the leader and an indexer stops answering, requests wait at most 4 s.

Trigger: the leader and one of three indexers get SIGSTOP together, on a store with the `cloud` profile.
Control: the standby is paused in place of the leader.
"""

# Cores: exclusive

import signal
import time

from local_cluster import send_request, send_with_retries
from membership_support import DynamicCluster
from script_support import run_reproduction

MAX_WAIT_SECONDS = 4.0


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster("cloud") as cluster:
        coordinators, indexers = cluster.start_nodes("coordinator", 2), cluster.start_nodes("indexer", 3)
        searcher = cluster.start_node("searcher")
        cluster.wait_until_ready()
        time.sleep(4)
        # The index has shards on every indexer.
        send_with_retries(searcher.port, "PUT", "/logs", {"settings": {"number_of_shards": 23}})
        assert (
            send_with_retries(searcher.port, "POST", "/logs/_doc?refresh=true", {"message": "line"}).status
            == 201
        )
        assert send_with_retries(searcher.port, "GET", "/logs/_search").status == 200
        time.sleep(5)
        leader = cluster.find_leader()
        next(node for node in coordinators if (node is leader) != is_control).process.send_signal(
            signal.SIGSTOP
        )
        indexers[1].process.send_signal(signal.SIGSTOP)
        response = send_request(searcher.port, "GET", "/logs/_search?wait_for_writes=true", timeout=20.0)
    duration = response.end_time - response.start_time
    return response.status == 200 and duration <= MAX_WAIT_SECONDS, (
        f"expected status 200 within {MAX_WAIT_SECONDS} s; actual: status {response.status} after {duration:.1f} s"
    )


run_reproduction(check_behaviour)
