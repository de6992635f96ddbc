"""An indexer that lists a copy of one store does not join, even if the leader lists that copy too.

Trigger: a cluster has two stores. The one without the leader record is copied, and the only coordinator is
stopped. A coordinator and an indexer are then started with the copy in their `--store`, while the first
indexer keeps running.
Control: they list the original, and the indexer joins.
"""

import signal
import time

from local_cluster import send_request
from operator_support import Bucket, ManualCluster, run_verify, stop_gracefully, write_documents
from script_support import run_script

INDEXES = [f"logs-{number}" for number in range(12)]
ARGUMENTS = ["--shards-per-indexer=4"]


def check_behaviour(is_control: bool) -> tuple[dict[str, int], dict[str, int]]:
    with ManualCluster() as cluster:
        first, second, copy = (Bucket(cluster.store.port, prefix) for prefix in ("a", "b", "copy"))
        store_url = f"{first.url},{second.url}"
        nodes = cluster.start_cluster(store_url, arguments=ARGUMENTS)
        coordinator, searcher, _ = nodes
        assert write_documents(searcher.port, [(index, "initial") for index in INDEXES])
        original = second if first.get_object("meta/coordinator") else first
        original.copy_to(copy)
        coordinator.stop_process(signal.SIGTERM)
        new_url = store_url if is_control else store_url.replace(original.url, copy.url)
        nodes += [
            cluster.start_node(role, new_url, arguments=ARGUMENTS) for role in ("coordinator", "indexer")
        ]
        deadline, round_number = time.monotonic() + 20, 0
        while time.monotonic() < deadline:
            round_number += 1
            write_documents(
                searcher.port, [(index, f"round-{round_number}") for index in INDEXES], send_request
            )
            time.sleep(0.3)
        has_joined = send_request(nodes[-1].port, "GET", "/_ready").status == 200
        stop_gracefully(nodes)
        actual = {"has_joined": has_joined, "verify_status": run_verify(store_url)[0]}
        return {"has_joined": is_control, "verify_status": 0}, actual


run_script(check_behaviour)
