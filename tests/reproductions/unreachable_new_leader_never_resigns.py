"""A coordinator that wins the election before it has met the cluster is replaced if nobody reaches it.

Trigger: the leader is restarted, and meanwhile a second coordinator starts whose internal port is
firewalled. It reaches the store and claims the record. An indexer is then killed.
A coordinator of the previous release, or with another secret, has the
same effect. Needs `nft` and a network namespace.
Control: the second coordinator joins the cluster before its port is firewalled, so it knows the standby
and resigns.
"""

import signal
import subprocess
import time

from local_cluster import read_metrics, send_request, send_with_retries
from operator_support import Bucket, ManualCluster, search_documents, write_documents
from script_support import run_reproduction, wait_until

TIMEOUT_SECONDS = 40


def run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    interfaces = subprocess.run(
        ["ip", "-o", "link", "show", "up"], capture_output=True, text=True, check=True
    ).stdout
    assert len(interfaces.splitlines()) == 1, "run this script in a network namespace that has only loopback"
    with ManualCluster() as cluster:
        url = Bucket(cluster.store.port).url
        coordinator, searcher, indexer, failing_indexer = cluster.start_cluster(url, indexer_count=2)
        acknowledged = write_documents(indexer.port, [(f"logs-{number}", "1") for number in range(8)])
        port = cluster.store.port + 50
        if is_control:
            cluster.start_node("coordinator", url, port)
            send_with_retries(port, "GET", "/_ready")
        run_nft(
            f"table inet repro {{ chain input {{ type filter hook input priority 0; tcp dport {port + 1} drop; }}; }}"
        )
        try:
            coordinator.stop_process(signal.SIGTERM)
            if not is_control:
                cluster.start_node("coordinator", url, port)
            assert wait_until(lambda: read_metrics(port).get("dunlin_coordinator_is_leader") == 1, 20)
            coordinator.start_process()
            time.sleep(12)
            failing_indexer.stop_process()
            start_time = time.monotonic()
            has_recovered = wait_until(
                lambda: search_documents(searcher.port, "logs-*")[1] == acknowledged, TIMEOUT_SECONDS
            )
            duration = time.monotonic() - start_time
            health = send_request(searcher.port, "GET", "/_cluster/health").body["status"]
            is_leader = read_metrics(port)["dunlin_coordinator_is_leader"]
        finally:
            run_nft("delete table inet repro")
        return has_recovered, (
            f"expected a failover within {TIMEOUT_SECONDS} s, actual {'one' if has_recovered else 'none'} after"
            f" {duration:.0f} s; health {health}, dunlin_coordinator_is_leader {is_leader:.0f} on the firewalled coordinator"
        )


run_reproduction(check_behaviour)
