"""After a shard is given up as docs/storage.md describes, searches return the documents written since then.

Trigger: a searcher has cached a segment of the shard. The shard's head is lost, and the operator deletes its
data objects and writes `discard` to its claim marker.
Control: the searcher restarts after the shard is given up.
"""

import time

from operator_support import Bucket, ManualCluster, run_verify, search_documents, start_nodes, write_documents
from script_support import run_reproduction, wait_until

DOCUMENT_COUNT = 100


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        _, searcher, indexer = cluster.start_cluster(bucket.url)

        def commit_documents(index: str, id_prefix: str) -> set[tuple[str, str]]:
            index_ids = [(index, f"{id_prefix}-{number}") for number in range(DOCUMENT_COUNT)]
            assert len(write_documents(indexer.port, index_ids)) == DOCUMENT_COUNT
            assert wait_until(lambda: f"{DOCUMENT_COUNT} committed" in run_verify(bucket.url)[1], 40)
            time.sleep(2)
            return set(index_ids)

        assert commit_documents("logs", "old") == search_documents(searcher.port, "logs")[1]
        indexer.stop_process()
        data_keys = [key for key in bucket.list_keys("data-") if key.split("/")[1] != "00000"]
        (shard,) = {key.split("/")[1] for key in data_keys}
        for key in [f"meta/shards/{shard}/head", *data_keys]:
            bucket.delete_object(key)
        bucket.put_object(f"meta/claims/{shard}", b"discard")
        start_nodes([indexer])
        if is_control:
            searcher.stop_process()
            start_nodes([searcher])
        expected = commit_documents("logs", "new")
        response, actual = search_documents(searcher.port, "logs")
        return actual == expected, (
            f"expected {len(expected)} hits such as {min(expected)}; actual status {response.status},"
            f" {f'{len(actual)} hits such as {min(actual)}' if actual else response.body}"
        )


run_reproduction(check_behaviour)
