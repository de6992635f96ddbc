"""An indexer that dies long after one of two stores went down is replaced.

Trigger: the store without `meta/coordinator` is killed under continuous writes. 60 s later one of five indexers is killed.
The manual excepts only a death within about 7 s after a log prefix stopped answering.
Control: the store is not killed.
"""

# Duration: 110 s

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import send_http
from operator_support import Bucket, ManualCluster, write_documents
from script_support import run_script

INDEX_NAMES = [f"logs-{number}" for number in range(20)]
OUTAGE_SECONDS, RECOVERY_SECONDS = 60, 30


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster, ThreadPoolExecutor(len(INDEX_NAMES)) as pool:
        other_store = cluster.start_second_store(cluster.store.port + 1)
        store_url = f"{Bucket(other_store.port).url},{Bucket(cluster.store.port).url}"
        _, searcher, *indexers = cluster.start_cluster(store_url, 5, arguments=["--shards-per-indexer=1"])
        assert Bucket(cluster.store.port).get_object("meta/coordinator")

        def count_write_statuses() -> dict[int, int]:
            responses = pool.map(
                lambda name: send_http(searcher.port, "POST", f"/{name}/_doc", {}), INDEX_NAMES
            )
            return dict(Counter(response.status for response in responses))

        time.sleep(6)
        write_documents(searcher.port, [(name, "1") for name in INDEX_NAMES])
        if not is_control:
            other_store.stop_process()
        deadline, expected = time.monotonic() + OUTAGE_SECONDS, {201: len(INDEX_NAMES)}
        while time.monotonic() < deadline:
            count_write_statuses()
            time.sleep(0.2)
        assert count_write_statuses() == expected
        next(indexer for indexer in indexers if "serving shard shard=2 " in indexer.read_log()).stop_process()
        time.sleep(RECOVERY_SECONDS)
        lines = [line for indexer in indexers for line in indexer.read_log().splitlines()]
        print(*[line[:220] for line in lines if "replacing" in line or "taking over" in line][:12], sep="\n")
        return expected, count_write_statuses()


if __name__ == "__main__":
    run_script(check_behaviour)
