"""An indexer that was partitioned while the leader record's store was moved acknowledges no write into the old copy (P1, P5).

Trigger: the packets from an indexer to both stores are dropped. The other nodes are stopped, and new ones start on a copy
of the store with `meta/`. The partition from the old store ends, and that from the shared store 25 s later.
Control: both end together.
"""

# Duration: 70 s

import time
from typing import Any

from known_support import KnownCluster, send_http
from operator_support import (
    Bucket,
    ManualCluster,
    run_verify,
    search_documents,
    wait_until_green,
    write_documents,
)
from script_support import run_script

INDEX_NAMES = [f"logs-{number}" for number in range(12)]
ARGUMENTS = ["--shards-per-indexer=4"]


def check_behaviour(is_control: bool, outage_seconds: int = 0) -> tuple[Any, Any]:
    """The partition from the shared store starts `outage_seconds` before that from the store with `meta/`."""
    network = KnownCluster(has_network_faults=True, indexer_count=0, searcher_count=0, coordinator_count=0)
    cluster = ManualCluster()
    cluster.store.port += 1
    cluster.store.arguments[1] = f"--listen=127.0.0.1:{cluster.store.port}"
    with network, cluster:
        shared_store, record_store = network.store, cluster.store
        original, copy = Bucket(record_store.port, "original"), Bucket(record_store.port, "copy")
        store_url = f"{Bucket(shared_store.port).url},{original.url}"
        old_nodes = [
            cluster.start_node(role, store_url, arguments=ARGUMENTS) for role in ("coordinator", "searcher")
        ]
        old_indexer = network.create_node("indexer")
        old_indexer.arguments[-1:] = [f"--store={store_url}", "--disk-cache-mb=256", *ARGUMENTS]
        old_indexer.start_process()
        wait_until_green([*old_nodes, old_indexer])
        assert original.get_object("meta/coordinator")
        acknowledged = write_documents(old_indexer.port, [(name, "initial") for name in INDEX_NAMES])
        time.sleep(7)
        if outage_seconds:
            network.cut_links([(old_indexer, shared_store)])
            time.sleep(outage_seconds)
        # `cut_links` adds 1 to the port of any target but `network.store`.
        record_target = type(record_store)("store", record_store.port - 1, "", [])
        network.cut_links([(old_indexer, shared_store), (old_indexer, record_target)])
        for node in old_nodes:
            node.stop_process()
        time.sleep(3)
        original.copy_to(copy)
        store_url = store_url.replace(original.url, copy.url)
        _, searcher, _ = cluster.start_cluster(store_url, arguments=ARGUMENTS)
        acknowledged |= write_documents(searcher.port, [(name, "moved") for name in INDEX_NAMES])
        network.restore_links()
        if not is_control:
            network.cut_links([(old_indexer, shared_store)])
        deadline = time.monotonic() + 25
        while time.monotonic() < deadline:
            pairs = [(name, str(time.monotonic())) for name in INDEX_NAMES]
            acknowledged |= write_documents(old_indexer.port, pairs, send_http)
            time.sleep(0.3)
        if not is_control:
            network.restore_links()
        time.sleep(10)
        print(old_indexer.read_log()[-1500:], run_verify(store_url))
        response, found = search_documents(searcher.port, "logs-*")
        assert found is not None, response
        return {"lost_count": 0}, {"lost_count": len(acknowledged - found)}


if __name__ == "__main__":
    run_script(check_behaviour)
