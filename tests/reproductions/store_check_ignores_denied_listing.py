"""An indexer refuses to start on a store that denies listing.

Trigger: a proxy answers every listing with 403 AccessDenied. A read of a missing key still gets 404.
Control: the proxy also answers a read of the check's missing key with 403.
"""

from typing import Any

from local_cluster import send_request
from operator_support import ManualCluster, StoreProxy, search_documents, write_documents
from script_support import run_reproduction, wait_until

ACCESS_DENIED = (403, b"<Error><Code>AccessDenied</Code><Message>Access Denied.</Message></Error>")


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    def deny_listing(
        _method: str, path: str, _headers: dict[str, Any], body: Any
    ) -> tuple[int, bytes] | None:
        return ACCESS_DENIED if "list-type=2" in path or (is_control and path.endswith("-missing")) else None

    with ManualCluster() as cluster:
        proxy_port = cluster.store.port + 2
        StoreProxy(proxy_port, cluster.store.port, deny_listing)
        url = f"http://127.0.0.1:{proxy_port}/dunlin"
        _, searcher, indexer = [
            cluster.start_node(role, url) for role in ("coordinator", "searcher", "indexer")
        ]
        wait_until(
            lambda: not indexer.is_running() or send_request(indexer.port, "GET", "/_ready").status == 200, 30
        )
        if not indexer.is_running():
            return True, "expected the indexer to refuse the store, actual refused"
        acknowledged = write_documents(indexer.port, [("logs", "1")])
        indexer.stop_process()
        indexer.start_process()
        is_readable = wait_until(lambda: search_documents(searcher.port, "logs")[1] == acknowledged, 20)
        return False, (
            f"expected the indexer to refuse the store, actual ready with {len(acknowledged)} acknowledged write,"
            f" readable after a restart: {is_readable}"
        )


run_reproduction(check_behaviour)
