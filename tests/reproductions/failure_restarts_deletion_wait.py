"""On an idle shard, a crash of the owner delays a deletion by at most 25 s.

Trigger: an indexer has run for 200 s when an index is deleted. Its shard gets no further write. 190 s
later the indexer is killed and started again. The run takes 10 minutes.
Control: the indexer is not killed.
"""

# Duration: 660 s

import time
from typing import Any

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, start_nodes, write_documents
from script_support import run_reproduction, wait_until

# 6 minutes, 25 s for the failure, and 15 s for the restart.
ALLOWED_SECONDS = 400


def check_behaviour(is_control: bool) -> Any:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        _, searcher, indexer = cluster.start_cluster(bucket.url, arguments=["--shards-per-indexer=2"])
        assert write_documents(searcher.port, [("logs", str(number)) for number in range(100)])
        time.sleep(200)
        assert bucket.list_keys("data-")
        assert send_with_retries(indexer.port, "DELETE", "/logs").status == 200
        deletion_time = time.monotonic()
        time.sleep(190)
        if not is_control:
            indexer.stop_process()
            start_nodes([indexer])
        wait_until(lambda: not bucket.list_keys("data-"), 400)
        elapsed_seconds = time.monotonic() - deletion_time
        summary = f"expected: no data object {ALLOWED_SECONDS} s after the deletion; actual: {elapsed_seconds:.0f} s"
        return elapsed_seconds <= ALLOWED_SECONDS, summary


run_reproduction(check_behaviour)
