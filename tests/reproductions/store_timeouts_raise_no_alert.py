"""Store requests that time out count as errors, so that `DunlinStoreFailing` fires.

Trigger: the blob service holds every request for 40 s, so every request of every node times out.
Control: the outage answers 503 instead of holding the requests.
"""

import time

from local_cluster import read_metrics, send_request
from operator_support import Bucket, ManualCluster, write_documents
from script_support import run_reproduction


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        nodes = cluster.start_cluster(Bucket(cluster.store.port).url)

        def read_totals() -> list[float]:
            samples = [read_metrics(node.port) for node in nodes]
            names = (
                "dunlin_store_errors_total",
                "dunlin_store_requests_total",
                "dunlin_coordinator_is_leader",
            )
            return [sum(sample.get(name, 0) for sample in samples) for name in names]

        write_documents(nodes[2].port, [("logs", "1")])
        cluster.set_store_faults({"outage": True} if is_control else {"stall_ms": 120_000})
        start_errors, start_requests, _ = read_totals()
        time.sleep(40)
        end_errors, end_requests, leader_count = read_totals()
        write_status = send_request(nodes[2].port, "PUT", "/logs/_doc/2", {"message": "line"}).status
        assert write_status in (429, 503), write_status
        error_count, request_count = end_errors - start_errors, end_requests - start_requests
        return error_count > 0.05 * request_count, (
            f"expected over 5% of store requests counted as errors, actual {error_count:.0f} of {request_count:.0f}"
            f" (dunlin_coordinator_is_leader {leader_count:.0f})"
        )


run_reproduction(check_behaviour)
