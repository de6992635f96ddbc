"""`dunlin verify` fails a copy whose catalog is older than its other shards.

Trigger: the heads of a running cluster are copied one after another, as any copy tool does. An index is
deleted between two of them. A cluster is started on the copy, after the source has stopped.
Control: the catalog's head is copied after the deletion too.
"""

import time

from local_cluster import send_request, send_with_retries
from operator_support import Bucket, ManualCluster, run_verify, stop_gracefully, write_documents
from script_support import run_reproduction

CATALOG_HEAD = "meta/shards/00000/head"


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        bucket, copy = Bucket(cluster.store.port, "live"), Bucket(cluster.store.port, "copy")
        nodes = cluster.start_cluster(bucket.url, arguments=["--shards-per-indexer=2"])
        port = nodes[1].port
        assert len(write_documents(port, [("kept", "1"), ("deleted", "1")])) == 2
        time.sleep(21)
        early_objects = {key: bucket.get_object(key) for key in [*bucket.list_keys("log-"), CATALOG_HEAD]}
        assert send_with_retries(port, "DELETE", "/deleted").status == 200
        time.sleep(12)
        bucket.copy_to(copy)
        if not is_control:
            # The order of the copy was: the log, the catalog's head, and then the rest.
            copy.delete_head_copies()
            for key in copy.list_keys("log-"):
                copy.delete_object(key)
            for key, body in early_objects.items():
                if body is not None:
                    copy.put_object(key, body)
        stop_gracefully(nodes)

        exit_status, output = run_verify(copy.url)
        print(output)
        port = cluster.start_cluster(copy.url, arguments=["--shards-per-indexer=2"])[1].port
        response = send_request(port, "GET", "/*/_count", timeout=30.0)
        outcome = (
            f"verify exits {exit_status}, and a search of * gets {response.status} {str(response.body)[:200]}"
        )
        return (
            exit_status == 1 or response.status == 200,
            f"expected: verify fails or the copy works; actual: {outcome}",
        )


run_reproduction(check_behaviour)
