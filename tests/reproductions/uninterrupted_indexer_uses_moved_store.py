"""An indexer that reaches only the old copy of a moved store acknowledges no write into it (P1).

Trigger: a coordinator and an indexer lose the shared store, but never the store with `meta/`. New nodes, which cannot
reach them, start on a copy of the latter. The move follows operations.md, except that the old nodes keep running.
Control: the old nodes are stopped before the move.
"""

# Duration: 80 s

import os
import subprocess
import time
from typing import Any

from known_support import KnownCluster, send_http
from operator_support import Bucket, ManualCluster, search_documents, wait_until_green, write_documents
from partitioned_indexer_uses_moved_store import ARGUMENTS, INDEX_NAMES
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    network = KnownCluster(has_network_faults=True, indexer_count=0, searcher_count=0, coordinator_count=0)
    cluster = ManualCluster()
    cluster.store.port += 1
    cluster.store.arguments[1] = f"--listen=127.0.0.1:{cluster.store.port}"
    with network, cluster:
        shared_store, record_store = network.store, cluster.store
        original, copy = Bucket(record_store.port, "original"), Bucket(record_store.port, "copy")

        def create_node(role: str, bucket: Bucket) -> Any:
            node = network.create_node(role)
            store_url = f"{Bucket(shared_store.port).url},{bucket.url}"
            node.arguments[-1:] = [f"--store={store_url}", "--disk-cache-mb=256", *ARGUMENTS]
            return node

        def run_store_command(name: str, bucket: Bucket) -> None:
            store_option = f"--store={Bucket(shared_store.port).url},{bucket.url}"
            subprocess.run([os.environ["DUNLIN_BINARY"], name, store_option], check=True, timeout=60)

        old_nodes = [create_node(role, original) for role in ("coordinator", "indexer", "searcher")]
        new_nodes = [create_node(role, copy) for role in ("coordinator", "indexer", "searcher")]
        _, old_indexer, _ = old_nodes
        for node in old_nodes:
            node.start_process()
        wait_until_green(old_nodes)
        assert original.get_object("meta/coordinator")
        acknowledged = write_documents(old_indexer.port, [(name, "initial") for name in INDEX_NAMES])
        time.sleep(7)
        links = [(old, target) for old in old_nodes for target in (shared_store, *new_nodes)]
        links += [(new, old) for new in new_nodes for old in old_nodes]
        network.cut_links([(old, shared_store) for old in old_nodes])
        time.sleep(15)
        network.cut_links(links)
        if is_control:
            for node in old_nodes:
                node.stop_process()
        time.sleep(3)
        run_store_command("retire", original)
        original.copy_to(copy)
        run_store_command("activate", copy)
        for node in new_nodes:
            node.start_process()
        wait_until_green(new_nodes)
        acknowledged |= write_documents(new_nodes[-1].port, [(name, "moved") for name in INDEX_NAMES])
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            pairs = [(name, str(time.monotonic())) for name in INDEX_NAMES]
            acknowledged |= write_documents(old_indexer.port, pairs, send_http)
            time.sleep(0.3)
        network.restore_links()
        time.sleep(10)
        print(old_indexer.read_log()[-600:])
        response, found = search_documents(new_nodes[-1].port, "logs-*")
        assert found is not None, response
        return {"lost_count": 0}, {"lost_count": len(acknowledged - found)}


if __name__ == "__main__":
    run_script(check_behaviour)
