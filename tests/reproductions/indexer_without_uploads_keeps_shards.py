"""An indexer whose uploads all fail, but whose reads pass, loses its shards to the others.

Trigger: a proxy answers every PUT of one of three indexers with 403, as after a change of its role's
policy. Uploads that hang, as behind an MTU black hole, have the same effect.
Control: the proxy refuses reads too.
"""

# Duration: 70 s

import threading
import time
from typing import Any

from local_cluster import send_request
from operator_support import Bucket, ManualCluster, StoreProxy, wait_until_green, write_documents
from script_support import run_reproduction, wait_until

TIMEOUT_SECONDS = 60


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    is_faulty = threading.Event()

    def deny_request(
        method: str, _path: str, _headers: dict[str, Any], body: Any
    ) -> tuple[int, bytes] | None:
        is_denied = is_faulty.is_set() and (is_control or method == "PUT")
        return (403, b"<Error><Code>AccessDenied</Code></Error>") if is_denied else None

    with ManualCluster() as cluster:
        proxy_port = cluster.store.port + 2
        StoreProxy(proxy_port, cluster.store.port, deny_request)
        port = cluster.start_cluster(Bucket(cluster.store.port).url, indexer_count=2)[1].port
        faulty_indexer = cluster.start_node("indexer", f"http://127.0.0.1:{proxy_port}/dunlin")
        wait_until_green([faulty_indexer])
        time.sleep(4)
        pairs = [(f"logs-{number}", "1") for number in range(23)]
        assert write_documents(port, pairs) == set(pairs)
        is_faulty.set()
        start_time = time.monotonic()
        has_recovered = wait_until(
            lambda: write_documents(port, pairs, send_request) == set(pairs), TIMEOUT_SECONDS
        )
        duration = time.monotonic() - start_time
        health = send_request(port, "GET", "/_cluster/health").body["status"]
        readiness = send_request(faulty_indexer.port, "GET", "/_ready").status
        return has_recovered, (
            f"expected an acknowledged bulk within {TIMEOUT_SECONDS} s, actual {'one' if has_recovered else 'none'} after"
            f" {duration:.0f} s; health {health}, /_ready {readiness}"
        )


run_reproduction(check_behaviour)
