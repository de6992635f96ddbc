"""A cluster whose leader record is missing serves every shard that has a head.

Trigger: a cluster of three indexers (24 shards) is stopped, and `meta/coordinator` is deleted. The cluster is
then started with one indexer.
Control: the record stays.
"""

import time

from local_cluster import send_with_retries
from operator_support import (
    Bucket,
    ManualCluster,
    run_verify,
    search_documents,
    stop_gracefully,
    write_documents,
)
from script_support import run_reproduction


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        nodes = cluster.start_cluster(bucket.url, indexer_count=3)
        time.sleep(3)
        acknowledged = write_documents(nodes[2].port, [(f"logs-{number}", "1") for number in range(23)])
        stop_gracefully(nodes)
        if not is_control:
            bucket.delete_object("meta/coordinator")
        verify_status, _ = run_verify(bucket.url)
        for node in nodes[:3]:
            node.start_process()
        time.sleep(15)
        health = send_with_retries(nodes[1].port, "GET", "/_cluster/health").body
        response, found = search_documents(nodes[1].port, "logs-*")
        return found == acknowledged or health["status"] == "red", (
            f"expected 24 active shards and 23 hits, or health red; actual {health['status']} with"
            f" {health['active_shards']} active shards, search status {response.status}, verify status {verify_status}"
        )


run_reproduction(check_behaviour)
