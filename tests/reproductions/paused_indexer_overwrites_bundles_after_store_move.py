"""An indexer that was paused while the leader record's store was moved damages no committed segment (P1, P5, O22).

Trigger: as `paused_indexer_rejoins_with_moved_store.py`, but the moved store is the one with `meta/coordinator`.
Control: the store is not moved.
Cause: that store had no generation, so the resumed indexer passed every check against the old copy. It claimed the old
heads at the epoch that the cluster also used, and overwrote the cluster's bundles in the store that both share.
"""

# Duration: 35 s

import signal
import time

from local_cluster import send_request
from operator_support import (
    Bucket,
    ManualCluster,
    run_verify,
    search_documents,
    stop_gracefully,
    write_documents,
)
from script_support import run_script, wait_until

INDEXES = [f"logs-{number}" for number in range(12)]
ARGUMENTS = ["--shards-per-indexer=4"]


def check_behaviour(
    is_control: bool, other_store_delay_ms: int = 0, prefixes: str = "ab"
) -> tuple[dict[str, int], dict[str, int]]:
    with ManualCluster() as cluster:
        buckets = {prefix: Bucket(cluster.store.port, prefix) for prefix in prefixes}
        store_url = ",".join(bucket.url for bucket in buckets.values())
        coordinator, searcher, paused_indexer = cluster.start_cluster(store_url, arguments=ARGUMENTS)
        acknowledged = write_documents(paused_indexer.port, [(index, "initial") for index in INDEXES])
        paused_indexer.process.send_signal(signal.SIGSTOP)
        coordinator.stop_process()
        searcher.stop_process()
        other_prefix = next(
            prefix for prefix in prefixes if not buckets[prefix].get_object("meta/coordinator")
        )
        for prefix, original in buckets.items():
            if prefix != other_prefix and not is_control:
                copy = Bucket(cluster.store.port, f"moved-{prefix}")
                original.copy_to(copy)
                store_url = store_url.replace(original.url, copy.url)
        _, searcher, indexer = cluster.start_cluster(store_url, arguments=ARGUMENTS)
        if other_store_delay_ms:
            cluster.set_store_faults({"slow_prefixes": {other_prefix: other_store_delay_ms}})
        paused_indexer.process.send_signal(signal.SIGCONT)
        time.sleep(2)
        if other_store_delay_ms:
            for number in range(3):
                acknowledged |= write_documents(
                    paused_indexer.port, [(index, f"slow-{number}") for index in INDEXES], send_request
                )
            cluster.set_store_faults({"slow_prefixes": {}})
        stop_gracefully([indexer])
        deadline, round_number = time.monotonic() + 5, 0
        while time.monotonic() < deadline:
            round_number += 1
            for node in (paused_indexer, searcher):
                pairs = [(index, f"{node.role}-{round_number}") for index in INDEXES]
                acknowledged |= write_documents(node.port, pairs, send_request)
            time.sleep(0.3)
        paused_indexer.stop_process()
        indexer.start_process()
        is_complete = wait_until(
            lambda: acknowledged <= (search_documents(searcher.port, "*")[1] or set()), 20
        )
        status, output = run_verify(store_url)
        print(f"{len(acknowledged)} acknowledged writes; {output:.500}")
        return {"is_complete": True, "verify_status": 0}, {
            "is_complete": is_complete,
            "verify_status": status,
        }


if __name__ == "__main__":
    run_script(check_behaviour)
