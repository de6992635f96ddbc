"""The `_id` of a deleted document leaves the shard's head.

Trigger: write and delete a document whose `_id` is an email address, expunge, and delete the index. The
index fills its objects, so it must leave the bucket within 6 minutes. The run takes up to 7 minutes.
With `--keep-index` the index is not deleted, and the run waits for up to the documented 67 minutes.
Control: the document is removed only by the deletion of its index.
"""

# Duration: 420 s

import sys
import time
from typing import Any

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, wait_until_erased
from script_support import run_reproduction

DOCUMENT_ID = "alice.7f3a9c@example.com"


def check_behaviour(is_control: bool) -> Any:
    keeps_index = "--keep-index" in sys.argv and not is_control
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        port = cluster.start_cluster(bucket.url, arguments=["--shards-per-indexer=2"])[1].port
        assert send_with_retries(port, "PUT", f"/users/_doc/{DOCUMENT_ID}", {"age": 1}).status == 201
        if not is_control:
            assert send_with_retries(port, "DELETE", f"/users/_doc/{DOCUMENT_ID}").status == 200
            assert (
                send_with_retries(port, "POST", "/users/_forcemerge?only_expunge_deletes=true").status == 200
            )
        # The commit gives the index objects of its own.
        time.sleep(12)
        if not keeps_index:
            assert send_with_retries(port, "DELETE", "/users").status == 200
        timeout = 68 * 60 if keeps_index else 7 * 60
        keys = wait_until_erased(bucket, port, DOCUMENT_ID, timeout)
        return not keys, f"expected: no object holds [{DOCUMENT_ID}] after {timeout} s; actual: {keys}"


run_reproduction(check_behaviour)
