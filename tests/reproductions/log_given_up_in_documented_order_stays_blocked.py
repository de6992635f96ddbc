"""Giving up an incomplete log in the order of docs/storage.md unblocks the stream's shards.

Trigger: each deletion takes as long as one `aws s3 rm`, so attempts at the takeover run between them, and write any
missing loss marker again. In the control the deletions follow each other at once.
"""

# Runs: only when named

import time

from operator_support import Bucket, ManualCluster, run_verify, search_documents, write_documents
from script_support import run_reproduction, wait_until

DELETION_SECONDS = 0.7


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        _, searcher, indexer = cluster.start_cluster(bucket.url)

        def list_markers() -> list[str]:
            return [key for key in bucket.list_keys("log-") if key.endswith("/incomplete")]

        def list_data_slots() -> list[str]:
            keys = [key for key in bucket.list_keys("log-") if len(bucket.get_object(key) or b"") > 5]
            return sorted(keys, key=lambda key: key.split("/")[2])

        committed = write_documents(indexer.port, [("logs", "committed")])
        assert wait_until(lambda: " 1 committed" in run_verify(bucket.url)[1], 40)
        time.sleep(1)
        for number in range(15):
            assert write_documents(indexer.port, [("logs", f"logged-{number}")])
        indexer.stop_process()
        bucket.delete_object(list_data_slots()[-5])
        indexer.start_process()
        assert wait_until(lambda: len(list_markers()) == 2, 30)
        markers, slots = list_markers(), list_data_slots()
        slots = [key for key in slots if key.split("/")[1] == markers[0].split("/")[1]]
        for key in slots + markers:
            bucket.delete_object(key)
            time.sleep(0 if is_control else DELETION_SECONDS)
        is_served = wait_until(lambda: search_documents(searcher.port, "logs")[1] == committed, 30)
        return is_served, f"the index is served: {is_served}; loss markers: {list_markers()}"


run_reproduction(check_behaviour)
