"""On a store that denies deletions, garbage stays, and usage is still collected and flushed.

Trigger: the store answers every deletion with 403, and a searcher with usage counts stops on SIGTERM.
Control: the store allows deletions.
"""

import signal
import time

from local_cluster import read_metrics, send_request, send_with_retries
from operator_support import Bucket, ManualCluster, StoreProxy, write_documents
from script_support import run_reproduction


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    def deny_deletions(
        method: str, path: str, _headers: dict[str, str], _body: bytearray
    ) -> tuple[int, bytes] | None:
        is_deletion = method == "DELETE" or (method == "POST" and "?delete" in path)
        return (403, b"<Error><Code>AccessDenied</Code></Error>") if is_deletion and not is_control else None

    with ManualCluster() as cluster:
        proxy_port = cluster.store.port + 1
        StoreProxy(proxy_port, cluster.store.port, deny_deletions)
        _, searcher, indexer = (
            cluster.start_node(role, Bucket(proxy_port).url)
            for role in ("coordinator", "searcher", "indexer")
        )
        for node in (searcher, indexer):
            send_with_retries(node.port, "GET", "/_ready")
            assert (
                send_with_retries(node.port, "GET", "/_cluster/health?wait_for_status=yellow").status == 200
            )
        assert write_documents(searcher.port, [("logs", "1")])
        searcher.stop_process(signal.SIGTERM)
        time.sleep(2)
        response = send_request(indexer.port, "POST", "/_usage/flush")
        failure_count = read_metrics(indexer.port)["dunlin_usage_failed_collections_total"]
        summary = (
            f"expected status 200, actual {response.status} after {failure_count:.0f} failed collections"
        )
        return response.status == 200, f"{summary}: {response.body!s:.300}"


if __name__ == "__main__":
    run_reproduction(check_behaviour)
