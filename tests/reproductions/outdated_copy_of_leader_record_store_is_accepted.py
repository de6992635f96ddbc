"""An indexer and `verify` refuse an outdated copy of the store that holds the leader record (P1, O22).

Trigger: as `outdated_store_copy_is_accepted.py`, but the copy is of the store with `meta/coordinator`. It is made while
no node runs. The cluster then acknowledges writes for 25 s on the original stores, and is stopped by SIGTERM.
Control: the copy is made after that second stop.
Cause: `read_generations` accepted any generation above the confirmed one.
"""

# Duration: 35 s

import time
from typing import Any

from local_cluster import send_request
from operator_support import (
    Bucket,
    ManualCluster,
    run_verify,
    search_documents,
    start_nodes,
    stop_gracefully,
    write_documents,
)
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        first, second, copy = (Bucket(cluster.store.port, prefix) for prefix in ("a", "b", "copy"))
        store_url = f"{first.url},{second.url}"
        nodes = cluster.start_cluster(store_url)
        original = first if first.get_object("meta/coordinator") else second
        acknowledged = write_documents(nodes[1].port, [("logs", "before-copy")])
        stop_gracefully(nodes)
        if not is_control:
            original.copy_to(copy)
        start_nodes(nodes)
        for number in range(25):
            acknowledged |= write_documents(nodes[1].port, [("logs", str(number))])
            time.sleep(1)
        stop_gracefully(nodes)
        if is_control:
            original.copy_to(copy)
        store_url = store_url.replace(original.url, copy.url)
        verify_status = run_verify(store_url)[0]
        _, searcher, indexer = (
            cluster.start_node(role, store_url) for role in ("coordinator", "searcher", "indexer")
        )
        assert wait_until(
            lambda: not indexer.is_running() or send_request(indexer.port, "GET", "/_ready").status == 200, 30
        )
        lost_count = 0
        if indexer.is_running():
            assert wait_until(lambda: search_documents(searcher.port, "logs")[1] is not None, 30)
            lost_count = len(acknowledged - search_documents(searcher.port, "logs")[1])
        expected = {"verify_status": 0 if is_control else 1, "lost_count": 0}
        return expected, {"verify_status": verify_status, "lost_count": lost_count}


if __name__ == "__main__":
    run_script(check_behaviour)
