"""With several store URLs, an indexer refuses to start if any of them ignores conditional writes.

Trigger: `--store URL1,URL2`, where a proxy in front of one URL drops `If-None-Match` and `If-Match`. Each
URL is tried as the faulty one. Fences are conditional writes, and half of the log prefixes are on each
URL.
Control: both URLs drop the conditions.
"""

from typing import Any

from local_cluster import send_request
from operator_support import ManualCluster, StoreProxy
from script_support import run_reproduction, wait_until


def drop_conditions(_method: str, _path: str, headers: Any, body: Any) -> None:
    headers.pop("if-none-match", None)
    headers.pop("if-match", None)


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        store_port, proxy_port = cluster.store.port, cluster.store.port + 2
        StoreProxy(proxy_port, store_port, drop_conditions)
        outcomes = []
        for faulty_position in (0, 1):
            ports = [
                proxy_port if is_control or position == faulty_position else store_port for position in (0, 1)
            ]
            urls = [
                f"http://127.0.0.1:{port}/dunlin/{faulty_position}-{position}"
                for position, port in enumerate(ports)
            ]
            nodes = [cluster.start_node(role, ",".join(urls)) for role in ("coordinator", "indexer")]
            indexer = nodes[1]
            wait_until(
                lambda: (
                    not indexer.is_running() or send_request(indexer.port, "GET", "/_ready").status == 200
                ),
                30,
            )
            outcomes.append("running" if indexer.is_running() else "refused")
            for node in nodes:
                node.stop_process()
        return outcomes == [
            "refused"
        ] * 2, f"expected the indexer to refuse either faulty URL, actual {outcomes}"


run_reproduction(check_behaviour)
