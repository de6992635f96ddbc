"""The `_id` of a document leaves the bucket within 6 minutes of its index's deletion.

Trigger: a `create` of that id got 409, and its node sends no further write to the shard.
Control: the second `create` is not sent.
"""

# Duration: 420 s

import time

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster
from script_support import run_script, wait_until

DOCUMENT_ID = "alice.7f3a9c@example.com"


def compute_results(is_control: bool) -> tuple[list[str], list[str]]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        port = cluster.start_cluster(bucket.url, arguments=["--shards-per-indexer=2"])[1].port

        def list_keys_with_id() -> list[str]:
            return [
                key for key in bucket.list_keys() if DOCUMENT_ID.encode() in (bucket.get_object(key) or b"")
            ]

        for status in [201] if is_control else [201, 409]:
            assert (
                send_with_retries(port, "PUT", f"/users/_create/{DOCUMENT_ID}", {"age": 1}).status == status
            )
        # The commit gives the index objects of its own.
        time.sleep(12)
        assert send_with_retries(port, "DELETE", "/users").status == 200
        wait_until(lambda: not list_keys_with_id(), 400, interval=5)
        return [], list_keys_with_id()


run_script(compute_results)
