"""One tenant's searches of 64 or more indexes do not delay or fail another tenant's (S19, S20).

Trigger: `acme` writes documents with many fields, within its write rate, and searches its 64 indexes on 50 connections.
`globex` writes small lines to its 80 indexes, and searches them twice a second. In the control `acme` has 63 indexes, so its
searches take no set view.
"""

# Cores: exclusive

import collections
import json
import os
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from limits_support import TwoTenantCluster, require_success, run_with_control, send_request

CONNECTION_COUNT, FIELD_COUNT, DOCUMENTS_PER_SECOND = 50, 200_000, 4
WRITE_HEAD_START_SECONDS, SEARCH_SECONDS, MAX_LATENCY_SECONDS = 15, 25, 6.0
SEARCH = {
    "size": 10,
    "_source": False,
    "sort": [{"@timestamp": "desc"}],
    "aggs": {"levels": {"terms": {"field": "level"}}},
}


def encode_small_lines(index_names: list[str]) -> bytes:
    return "".join(
        f'{{"create":{{"_index":"{name}"}}}}\n{{"level":"info"}}\n' for name in index_names
    ).encode()


def check_behaviour(is_control: bool) -> bool:
    with TwoTenantCluster() as cluster, ThreadPoolExecutor(256) as executor:
        acme_names = [f"acme-{number}" for number in range(63 if is_control else 64)]
        globex_bulk = encode_small_lines([f"globex-{number}" for number in range(80)])
        require_success(
            cluster.indexer_port, cluster.acme, "POST", "/_bulk?refresh=true", encode_small_lines(acme_names)
        )
        require_success(cluster.indexer_port, cluster.globex, "POST", "/_bulk?refresh=true", globex_bulk)
        document = json.dumps(
            {os.urandom(4).hex(): 1 for _ in range(FIELD_COUNT)}, separators=(",", ":")
        ).encode()
        stop_event, futures = threading.Event(), collections.defaultdict(list)

        def send_periodically(
            kind: str, rate: float, create_request: Callable[[], tuple[object, ...]]
        ) -> None:
            while not stop_event.wait(1 / rate):
                futures[kind].append(executor.submit(send_request, *create_request(), timeout=40))

        def send_acme_searches() -> None:
            while not stop_event.wait(0.05):
                send_request(
                    cluster.searcher_port, cluster.acme, "POST", "/acme-*/_search", SEARCH, timeout=40
                )

        searcher, indexer = cluster.searcher_port, cluster.indexer_port
        for load in [
            (
                "acme write",
                DOCUMENTS_PER_SECOND,
                lambda: (indexer, cluster.acme, "POST", f"/{random.choice(acme_names)}/_doc", document),
            ),
            ("globex write", 2, lambda: (indexer, cluster.globex, "POST", "/_bulk", globex_bulk)),
            (
                "globex search of 81 indexes",
                2,
                lambda: (searcher, cluster.globex, "POST", "/globex-*/_search", SEARCH),
            ),
            (
                "globex search of 1 index",
                2,
                lambda: (searcher, cluster.globex, "POST", "/globex-1/_search", SEARCH),
            ),
        ]:
            executor.submit(send_periodically, *load)
        try:
            time.sleep(WRITE_HEAD_START_SECONDS)
            for _ in range(CONNECTION_COUNT):
                executor.submit(send_acme_searches)
            time.sleep(SEARCH_SECONDS)
        finally:
            stop_event.set()
        time.sleep(1)
        is_correct = True
        print(f"acme has {len(acme_names)} indexes")
        for kind, kind_futures in futures.items():
            responses = [future.result() for future in kind_futures]
            latency = max(response.end_time - response.start_time for response in responses)
            failures = [response for response in responses if response.status not in (200, 201)]
            print(
                f"  {kind}: {len(responses)} requests, {len(failures)} failed, slowest {latency:.2f} s",
                *[f"{response.status} {response.body!s:.250}" for response in failures[:1]],
            )
            if kind.startswith("globex search"):
                is_correct &= not failures and latency <= MAX_LATENCY_SECONDS
        print(f"  peak MB {dict(cluster.peak_mb_by_role)}, ended nodes {cluster.list_ended_nodes()}")
        return is_correct


run_with_control(check_behaviour, f"another tenant's searches failed or took over {MAX_LATENCY_SECONDS} s")
