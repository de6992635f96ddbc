"""Only `_search`, `_msearch` and `_count` obey the opt-in to stale results, and every other request ignores it (G1).

Trigger: `_async_search` with the header `X-Dunlin-Allow-Stale: true` during a store outage. It returns a stale result.
Control: the same request without the header, and ES|QL with it, get 503.
"""

# Duration: 20 s

import time
from concurrent.futures import ThreadPoolExecutor

from known_support import send_http
from local_cluster import LocalCluster, send_with_retries
from script_support import run_reproduction

STALE_HEADER = {"X-Dunlin-Allow-Stale": "true"}
ASYNC_PATH = "/logs/_async_search?wait_for_completion_timeout=30s"


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with LocalCluster() as cluster, ThreadPoolExecutor() as executor:
        port = cluster.list_running_nodes("searcher")[0].port
        assert send_with_retries(port, "PUT", "/logs/_doc/1?refresh=true", {"message": "line"}).status == 201
        assert send_with_retries(port, "GET", "/logs/_search").status == 200
        cluster.set_store_faults({"outage": True})
        time.sleep(5)
        requests = [
            (ASYNC_PATH, {}, {}),
            ("/_query", {"query": "FROM logs"}, STALE_HEADER),
            (ASYNC_PATH, {}, {} if is_control else STALE_HEADER),
        ]
        *controls, response = executor.map(lambda request: send_http(port, "POST", *request), requests)
    assert [control.status for control in controls] == [503, 503], f"the control failed: {controls}"
    failures = response.body["response"]["_shards"].get("failures") if response.status == 200 else None
    return (
        response.status == 503,
        f"control: 503 and 503; expected: 503; actual: {response.status} {failures}",
    )


if __name__ == "__main__":
    run_reproduction(check_behaviour)
