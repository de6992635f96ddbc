"""Writes resume after two of three stores begin to refuse uploads at the same time.

Trigger: both stores without `meta/coordinator` answer every PUT with 500. No node is stopped.
Stream ids are random, so not every run has a log stream with both stripes in those stores.
Control: only one of the two stores has the fault.
"""

# Runs: only when named
# Duration: 150 s

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import send_request
from operator_support import Bucket, ManualCluster, StoreProxy, write_documents
from script_support import run_script
from stream_moves_between_stores_that_refuse_uploads import INDEX_NAMES, UPLOAD_ERROR

# Twice the minimum interval between replacements of a log stream.
RECOVERY_SECONDS = 120


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster, ThreadPoolExecutor(len(INDEX_NAMES)) as pool:
        other_store = cluster.start_second_store(cluster.store.port + 1)
        failing_prefixes: set[str] = set()
        proxy_port = cluster.store.port + 2
        StoreProxy(
            proxy_port,
            other_store.port,
            lambda method, path, *_: (
                UPLOAD_ERROR if method == "PUT" and path.split("/")[2] in failing_prefixes else None
            ),
        )
        buckets = [Bucket(cluster.store.port), Bucket(proxy_port, "a"), Bucket(proxy_port, "b")]
        store_url = ",".join(bucket.url for bucket in buckets)
        _, searcher, *indexers = cluster.start_cluster(store_url, 5, arguments=["--shards-per-indexer=1"])
        assert buckets[0].get_object("meta/coordinator")

        def count_write_statuses() -> dict[int, int]:
            responses = pool.map(
                lambda name: send_request(searcher.port, "POST", f"/{name}/_doc", {}, timeout=40), INDEX_NAMES
            )
            return dict(Counter(response.status for response in responses))

        time.sleep(6)
        assert len(write_documents(searcher.port, [(name, "1") for name in INDEX_NAMES])) == len(INDEX_NAMES)
        for bucket in buckets:
            print(bucket.url, "has", sorted({key.split("/")[0] for key in bucket.list_keys("log-")}))
        failing_prefixes.update(["a"] if is_control else ["a", "b"])
        deadline = time.monotonic() + RECOVERY_SECONDS
        while time.monotonic() < deadline:
            print(f"{deadline - time.monotonic():.0f} s before the deadline:", count_write_statuses())
            time.sleep(2)
        health = send_request(searcher.port, "GET", "/_cluster/health").body
        replacement_counts = [node.read_log().count("replacing a log stream") for node in indexers]
        print(f"{health=}, {replacement_counts=}")
        return {201: len(INDEX_NAMES)}, count_write_statuses()


if __name__ == "__main__":
    run_script(check_behaviour)
