"""`_delete_by_query` stops with 401 once its API key is invalidated.

Trigger: the store answers log requests in 700 ms, so the deletion's 30 batches outlast the invalidation.
The control invalidates another key.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from history_support import FaultCluster, send_http, send_until_answered
from script_support import run_script, wait_until

BATCH_COUNT = 30
BATCH_SIZE = 10_000


def check_behaviour(is_control: bool) -> tuple[tuple[int, bool], tuple[int, bool]]:
    os.environ["DUNLIN_CLUSTER_SECRET"] = "local-test-secret-0123456789abcdef"
    with FaultCluster(searcher_count=1) as cluster, ThreadPoolExecutor() as executor:
        port = cluster.list_running_nodes("searcher")[0].port

        def count_documents() -> int:
            return int(send_until_answered(port, "GET", "/logs/_count?wait_for_writes").body["count"])

        for _ in range(BATCH_COUNT):
            assert send_http(port, "POST", "/logs/_bulk", b'{"index":{}}\n{}\n' * BATCH_SIZE).status == 200
        roles = {"tenant": {"indices": [{"names": ["logs"], "privileges": ["read", "write"]}]}}
        key, other_key = (
            send_until_answered(
                port, "POST", "/_security/api_key", {"name": name, "role_descriptors": roles}
            ).body
            for name in ("deleting", "other")
        )
        cluster.set_store_faults({"slow_prefixes": {f"log-{number}": 700 for number in range(4)}})
        deletion = executor.submit(
            send_http,
            port,
            "POST",
            "/logs/_delete_by_query?q=*",
            authorization="ApiKey " + key["encoded"],
            timeout=180,
        )
        assert wait_until(lambda: count_documents() < BATCH_COUNT * BATCH_SIZE, 60)
        invalidated_id = (other_key if is_control else key)["id"]
        assert send_until_answered(port, "DELETE", "/_security/api_key", {"id": invalidated_id}).status == 200
        return (200, False) if is_control else (401, True), (deletion.result().status, count_documents() > 0)


if __name__ == "__main__":
    run_script(check_behaviour)
