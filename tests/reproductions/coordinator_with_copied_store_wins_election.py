"""Nodes that list a copy of one store never serve with the nodes that list the original.

Trigger: a cluster has two stores. The one without the leader record is copied, and a coordinator and an
indexer are started with the copy in their `--store`, as in a rolling update that moves that store. Both log
"uses another bucket" and do not become ready. The leader is then restarted.
Control: the leader keeps running.
"""

import signal
import time

from local_cluster import send_request
from operator_support import Bucket, ManualCluster, run_verify, stop_gracefully, write_documents
from script_support import run_reproduction, wait_until

INDEXES = [f"logs-{number}" for number in range(12)]
ARGUMENTS = ["--shards-per-indexer=4"]


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        first, second, copy = (Bucket(cluster.store.port, prefix) for prefix in ("a", "b", "copy"))
        store_url = f"{first.url},{second.url}"
        nodes = cluster.start_cluster(store_url, arguments=ARGUMENTS)
        coordinator, searcher, _ = nodes
        acknowledged = write_documents(searcher.port, [(index, "initial") for index in INDEXES])
        original = second if first.get_object("meta/coordinator") else first
        original.copy_to(copy)
        copy_url = ",".join((copy if bucket is original else bucket).url for bucket in (first, second))
        copy_nodes = [
            cluster.start_node(role, copy_url, arguments=ARGUMENTS) for role in ("coordinator", "indexer")
        ]
        assert wait_until(lambda: all("uses another bucket" in node.read_log() for node in copy_nodes), 20)
        if not is_control:
            coordinator.stop_process(signal.SIGTERM)
            time.sleep(1)
            coordinator.start_process()
        deadline, round_number = time.monotonic() + 20, 0
        while time.monotonic() < deadline:
            round_number += 1
            pairs = [(index, f"round-{round_number}") for index in INDEXES]
            acknowledged |= write_documents(searcher.port, pairs, send_request)
            time.sleep(0.3)
        has_joined = send_request(copy_nodes[1].port, "GET", "/_ready").status == 200
        stop_gracefully(copy_nodes + nodes)
        verify_status, verify_output = run_verify(store_url)
        print(verify_output)
        return not has_joined and verify_status == 0, (
            "expected no indexer of the copy to join, and `verify` of the original stores to exit with 0; "
            f"actual: has_joined={has_joined}, exit status {verify_status}, after {len(acknowledged)} writes"
        )


run_reproduction(check_behaviour)
