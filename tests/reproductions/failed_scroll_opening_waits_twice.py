"""Opening a scroll ends within one timeout of a catalog change, of 30 s, while the catalog's owner is unreachable.

Trigger: the searcher that receives the request has lost its link to the only indexer, and reads through another.
Control: no link fails.
"""

# Duration: 50 s

from local_cluster import send_request, send_with_retries
from membership_support import DynamicCluster
from reads_support import require_status
from script_support import run_reproduction

TIMEOUT_SECONDS = 45.0


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster(has_link_faults=True) as cluster:
        cluster.start_node("coordinator")
        indexer, searcher = cluster.start_node("indexer"), cluster.start_nodes("searcher", 3)[0]
        cluster.wait_until_ready()
        assert send_with_retries(searcher.port, "POST", "/logs/_doc", {"message": "line"}).status == 201
        if not is_control:
            cluster.block_links([searcher], [indexer.port + 1])
        require_status(send_with_retries(searcher.port, "GET", "/logs*/_search"))
        response = send_request(searcher.port, "POST", "/logs/_search?scroll=1m", timeout=TIMEOUT_SECONDS)
    return response.status in (200, 503), (
        f"expected status 200 or 503 within {TIMEOUT_SECONDS} s; "
        f"actual: status {response.status} after {response.end_time - response.start_time:.1f} s"
    )


run_reproduction(check_behaviour)
