"""Without a coordinator, writes resume after a short stall although one of two stores is down.

guarantees.md requires a coordinator "for failover only".
Trigger: the store without `meta/coordinator` is killed, and 20 s later the coordinator. The other store is paused for 3 s.
Control: both are killed, but nothing is paused.
"""

# Runs: only when named
# Duration: 80 s

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import send_http
from operator_support import Bucket, ManualCluster, write_documents
from script_support import run_script

INDEX_NAMES = [f"logs-{number}" for number in range(20)]
OUTAGE_SECONDS, STALL_SECONDS, RECOVERY_SECONDS = 20, 3, 30


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster, ThreadPoolExecutor(len(INDEX_NAMES)) as pool:
        other_store = cluster.start_second_store(cluster.store.port + 1)
        store_url = f"{Bucket(other_store.port).url},{Bucket(cluster.store.port).url}"
        coordinator, searcher, *_ = cluster.start_cluster(store_url, 5, arguments=["--shards-per-indexer=1"])
        assert Bucket(cluster.store.port).get_object("meta/coordinator")

        def count_write_statuses() -> dict[int, int]:
            responses = pool.map(
                lambda name: send_http(searcher.port, "POST", f"/{name}/_doc", {}), INDEX_NAMES
            )
            return dict(Counter(response.status for response in responses))

        time.sleep(6)
        write_documents(searcher.port, [(name, "1") for name in INDEX_NAMES])
        time.sleep(12)
        other_store.stop_process()
        time.sleep(OUTAGE_SECONDS)
        expected = {201: len(INDEX_NAMES)}
        assert count_write_statuses() == expected
        coordinator.stop_process()
        time.sleep(3)
        assert count_write_statuses() == expected
        if not is_control:
            cluster.store.process.send_signal(signal.SIGSTOP)
            time.sleep(STALL_SECONDS)
            cluster.store.process.send_signal(signal.SIGCONT)
        time.sleep(RECOVERY_SECONDS)
        return expected, count_write_statuses()


if __name__ == "__main__":
    run_script(check_behaviour)
