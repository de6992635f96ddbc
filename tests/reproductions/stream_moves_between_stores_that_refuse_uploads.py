"""An indexer that dies long after two of three stores began to refuse uploads is replaced.

Trigger: one store without `meta/coordinator` answers every PUT with 500, and 70 s later the other does too. After another
25 s the owner of a shard with writes is killed. Stream ids are random, so not every run uses both stores.
guarantees.md excepts only a death within about 7 s.
Control: the stores have no fault.
"""

# Duration: 130 s

import math
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import send_request
from operator_support import Bucket, ManualCluster, StoreProxy, write_documents
from script_support import run_script

INDEX_NAMES = [f"logs-{number}" for number in range(20)]
FAULT_SECONDS, SECOND_FAULT_DELAY_SECONDS, RECOVERY_SECONDS = 95, 70, 30
UPLOAD_ERROR = (500, b"<Error><Code>InternalError</Code></Error>")


def check_behaviour(is_control: bool, shard: int = 2) -> tuple[Any, Any]:
    with ManualCluster() as cluster, ThreadPoolExecutor(len(INDEX_NAMES)) as pool:
        other_store = cluster.start_second_store(cluster.store.port + 1)
        fault_times: dict[str, float] = {}
        proxy_port = cluster.store.port + 2
        StoreProxy(
            proxy_port,
            other_store.port,
            lambda method, path, *_: (
                UPLOAD_ERROR
                if method == "PUT" and time.monotonic() >= fault_times.get(path.split("/")[2], math.inf)
                else None
            ),
        )
        buckets = [Bucket(cluster.store.port), Bucket(proxy_port, "a"), Bucket(proxy_port, "b")]
        store_url = ",".join(bucket.url for bucket in buckets)
        _, searcher, *indexers = cluster.start_cluster(store_url, 5, arguments=["--shards-per-indexer=1"])
        assert Bucket(cluster.store.port).get_object("meta/coordinator")

        def count_write_statuses() -> dict[int, int]:
            paths = [f"/{name}/_doc" for name in INDEX_NAMES[1:]] + [f"/{INDEX_NAMES[0]}/_doc?routing=a"]
            responses = pool.map(
                lambda path: send_request(searcher.port, "POST", path, {}, timeout=40), paths
            )
            return dict(Counter(response.status for response in responses))

        time.sleep(6)
        write_documents(searcher.port, [(name, "1") for name in INDEX_NAMES])
        if not is_control:
            fault_times.update(a=time.monotonic(), b=time.monotonic() + SECOND_FAULT_DELAY_SECONDS)
        deadline, expected = time.monotonic() + FAULT_SECONDS, {201: len(INDEX_NAMES)}
        while time.monotonic() < deadline:
            statuses = count_write_statuses()
            time.sleep(0.2)
        health = send_request(searcher.port, "GET", "/_cluster/health").body["status"]
        owner = next(node for node in indexers if f"serving shard shard={shard} " in node.read_log())
        replacement_count = owner.read_log().count("replacing a log stream")
        print(f"before the kill: {statuses=}, {health=}, {replacement_count=}")
        owner.stop_process()
        deadline = time.monotonic() + RECOVERY_SECONDS
        while (statuses := count_write_statuses()) != expected and time.monotonic() < deadline:
            time.sleep(0.2)
        # The creation of an index needs the owner of shard 0.
        creation = send_request(searcher.port, "PUT", "/new-index", timeout=40)
        return (expected, 200), (statuses, creation.status)


if __name__ == "__main__":
    run_script(check_behaviour)
