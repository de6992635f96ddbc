"""Searchers keep using their heartbeat relays after the leader restarts on its address.

Trigger: with 150 searchers, the leader is killed and restarts at once on the same address, up to six
times, since it is a race. Needs 400 free ports.
Control: the leader is not restarted, and a standby takes over.
"""

# Duration: 100 s

import time

from local_cluster import send_with_retries
from membership_support import DynamicCluster, GroupNode
from script_support import run_reproduction, wait_until

SEARCHER_COUNT, MAX_RATE_RATIO = 150, 1.25
METRIC_PREFIX = 'dunlin_rpc_received_bytes_total{method="HeartbeatRequest"}'


def measure_heartbeat_rate(leader: GroupNode, duration: float = 3.0) -> float:
    """Returns the bytes per second of the heartbeats that reach `leader` directly."""

    def read_total() -> float:
        lines = send_with_retries(leader.port, "GET", "/metrics").body.splitlines()
        return next(float(line.split()[-1]) for line in lines if line.startswith(METRIC_PREFIX))

    start_total = read_total()
    time.sleep(duration)
    return (read_total() - start_total) / duration


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster() as cluster:
        cluster.start_nodes("coordinator", 2)
        cluster.start_node("indexer")
        cluster.start_nodes("searcher", SEARCHER_COUNT)
        cluster.wait_until_ready()
        time.sleep(4)
        initial_rate = measure_heartbeat_rate(cluster.find_leader())
        for _ in range(1 if is_control else 6):
            leader = cluster.find_leader()
            leader.stop_process()
            if not is_control:
                leader.start_process()
            assert wait_until(cluster.find_leader, 20.0)
            time.sleep(12)
            rate = measure_heartbeat_rate(cluster.find_leader())
            if rate > MAX_RATE_RATIO * initial_rate:
                break
    return rate <= MAX_RATE_RATIO * initial_rate, (
        f"expected about {initial_rate:.0f} bytes/s of direct heartbeats 12 s after the election; actual: {rate:.0f}"
    )


run_reproduction(check_behaviour)
