"""A cluster that is started on a copy of a bucket stays apart from the cluster that the copy came from.

Trigger: a cluster is drained and stopped, its bucket is copied to another prefix, and it is started again
at its old addresses. `dunlin verify` passes on the copy. A coordinator, an indexer and a searcher are then
started on the copy, on ports of their own and with the same cluster secret (none here), as in a restore
drill. Nothing is killed, and nothing else touches the source prefix.
Control: `meta/coordinator` is left out of the copy.
"""

import time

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
from script_support import run_reproduction

INDEXES = [f"logs-{number}" for number in range(14)]


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        source, copy = Bucket(cluster.store.port, "production"), Bucket(cluster.store.port, "restore-drill")
        source_nodes = cluster.start_cluster(source.url, indexer_count=2)
        port = source_nodes[2].port
        acknowledged = write_documents(port, [(index, "initial") for index in INDEXES])
        stop_gracefully(source_nodes)
        source.copy_to(copy)
        assert run_verify(copy.url)[0] == 0
        if is_control:
            copy.delete_object("meta/coordinator")
        start_nodes(source_nodes)
        # In its first 15 s a cluster gives a new indexer new shards instead of existing ones.
        time.sleep(16)
        copy_nodes = [cluster.start_node(role, copy.url) for role in ("coordinator", "indexer", "searcher")]
        deadline, round_number = time.monotonic() + 12, 0
        while time.monotonic() < deadline:
            round_number += 1
            pairs = [(index, f"round-{round_number}") for index in INDEXES]
            acknowledged |= write_documents(port, pairs, send_request)
            time.sleep(0.3)
        print(send_request(port, "GET", "/_cat/nodes?v&h=node,role,state,shards").body)
        stop_gracefully(copy_nodes)
        # The restart rules out that the writes are only invisible for a while.
        stop_gracefully(source_nodes)
        start_nodes(source_nodes)
        response, found = search_documents(port, "logs-*")
        assert found is not None, response
        lost_count = len(acknowledged - found)
        summary = f"expected 0 of {len(acknowledged)} acknowledged writes missing from the source cluster"
        return lost_count == 0, f"{summary}, actual {lost_count}"


run_reproduction(check_behaviour)
