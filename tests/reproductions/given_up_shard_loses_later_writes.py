"""After a served shard is given up as docs/storage.md describes, later acknowledged writes are searchable.

Trigger: the cluster has two indexers, so stopping only the shard's owner would move the shard. The control has one.
"""

# Runs: only when named

import signal
import time

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, run_verify, search_documents, write_documents
from script_support import run_reproduction, wait_until

DOCUMENT_COUNT = 100


def give_up_shard(bucket: Bucket, shard: str) -> None:
    data_keys = [key for key in bucket.list_keys("data-") if key.split("/")[1] == shard]
    for key in [f"meta/shards/{shard}/head", *data_keys]:
        bucket.delete_object(key)
    bucket.put_object(f"meta/claims/{shard}", b"discard")


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        _, searcher, *indexers = cluster.start_cluster(bucket.url, indexer_count=1 if is_control else 2)

        def write_index(id_prefix: str) -> set[tuple[str, str]]:
            index_ids = [("logs", f"{id_prefix}-{number}") for number in range(DOCUMENT_COUNT)]
            assert len(write_documents(searcher.port, index_ids)) == DOCUMENT_COUNT
            return set(index_ids)

        def wait_for_ids(timeout: float) -> tuple[int, set[tuple[str, str]] | None]:
            wait_until(lambda: search_documents(searcher.port, "logs")[1] is not None, timeout)
            response, index_ids = search_documents(searcher.port, "logs")
            return response.status, index_ids

        write_index("old")
        assert wait_until(lambda: f"{DOCUMENT_COUNT} committed" in run_verify(bucket.url)[1], 40)
        (row,) = send_with_retries(searcher.port, "GET", "/_cat/shards/logs?format=json").body
        shard = row["shard"].zfill(5)
        for node in indexers:
            node.stop_process(signal.SIGTERM)
        time.sleep(5)
        give_up_shard(bucket, shard)
        for node in indexers:
            node.start_process()
        # Every node restarts once.
        time.sleep(10)
        expected = write_index("new")
        time.sleep(15)
        status, actual = wait_for_ids(20)
        message = f"{len(expected)} writes were acknowledged after the procedure; a search gets {status}"
        return actual == expected, f"{message} with {len(expected & (actual or set()))} of them"


run_reproduction(check_behaviour)
