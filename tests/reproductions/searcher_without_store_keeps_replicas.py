"""A searcher that has lost the store loses its replicas, so searches on the healthy nodes succeed.

Trigger: a proxy answers every store request of one of three searchers with 403. The indexer was replaced by one
with an empty disk, and the searchers have cached nothing, so each search needs the store.
Control: the proxy refuses nothing.
"""

# Duration: 40 s

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import encode_bulk, send_request, send_with_retries
from operator_support import (
    Bucket,
    ManualCluster,
    StoreProxy,
    stop_gracefully,
    wait_until_green,
)
from script_support import run_reproduction, wait_until

INDEX_COUNT, TIMEOUT_SECONDS = 24, 40


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    is_faulty = threading.Event()

    def deny_request(*_: Any) -> tuple[int, bytes] | None:
        return (403, b"<Error><Code>AccessDenied</Code></Error>") if is_faulty.is_set() else None

    with ManualCluster() as cluster, ThreadPoolExecutor(INDEX_COUNT) as pool:
        proxy_port, store_url = cluster.store.port + 2, Bucket(cluster.store.port).url
        StoreProxy(proxy_port, cluster.store.port, deny_request)
        _, searcher, indexer = cluster.start_cluster(store_url)
        names = [f"logs-{number}" for number in range(INDEX_COUNT)]
        for name in names:
            # Each shard of an index with several shards is a unit of its own.
            send_with_retries(indexer.port, "PUT", f"/{name}", {"settings": {"number_of_shards": 2}})
        # An owner serves the chunks of recent lines itself.
        document = {"@timestamp": int((time.time() - 86_400) * 1_000), "message": "line"}
        lines = [line for name in 8 * names for line in ({"index": {"_index": name}}, document)]
        assert not send_with_retries(indexer.port, "POST", "/_bulk", encode_bulk(lines)).body["errors"]
        stop_gracefully([indexer])
        faulty_searcher = cluster.start_node("searcher", f"http://127.0.0.1:{proxy_port}/dunlin")
        wait_until_green([cluster.start_node(role, store_url) for role in ("indexer", "searcher")])
        wait_until_green([faulty_searcher])
        time.sleep(2)
        if not is_control:
            is_faulty.set()

        def is_searchable(name: str) -> bool:
            response = send_request(searcher.port, "GET", f"/{name}/_search", timeout=20.0)
            return response.status == 200 and len(response.body["hits"]["hits"]) == 8

        has_recovered = wait_until(lambda: all(list(pool.map(is_searchable, names))), TIMEOUT_SECONDS)
        expected_readiness = 200 if is_control else 503

        def get_readiness() -> int:
            return send_request(faulty_searcher.port, "GET", "/_ready").status

        wait_until(lambda: get_readiness() == expected_readiness, TIMEOUT_SECONDS)
        readiness = get_readiness()
    return has_recovered and readiness == expected_readiness, (
        f"expected {INDEX_COUNT} successful searches within {TIMEOUT_SECONDS} s, and /_ready {expected_readiness}; "
        f"actual: has_recovered={has_recovered}, /_ready {readiness}"
    )


run_reproduction(check_behaviour)
