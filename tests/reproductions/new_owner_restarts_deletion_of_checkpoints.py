"""Deleted indexes whose rows are in a buffer checkpoint leave the bucket within 6 minutes plus 25 s per failure (D6, D10).

Trigger: the indexer is killed and restarted 3 minutes after the deletion. Control: it keeps running.
"""

# Expected failure: depends on timing
# Duration: 440 s

# Duration: 440 s

import time
from typing import Any

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, wait_until_green, write_documents
from script_support import run_script

INDEX_NAMES = [f"logs-{number}" for number in range(300)]
MARKER = "erasedvalue"


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        _, searcher, indexer = nodes = cluster.start_cluster(bucket.url, arguments=["--shards-per-indexer=2"])

        def list_marked_keys() -> list[str]:
            return [
                key for key in bucket.list_keys("data-") if MARKER.encode() in (bucket.get_object(key) or b"")
            ]

        for _ in range(20):
            write_documents(searcher.port, [(name, f"{MARKER}{time.time_ns()}") for name in INDEX_NAMES])
            time.sleep(1)
        assert list_marked_keys()
        assert send_with_retries(searcher.port, "DELETE", "/" + ",".join(INDEX_NAMES)).status == 200
        deadline = time.monotonic() + 6 * 60 + 25 + 15
        time.sleep(180)
        if not is_control:
            indexer.stop_process()
            indexer.start_process()
            wait_until_green(nodes)
        time.sleep(deadline - time.monotonic())
        return {"object_count": 0}, {"object_count": len(list_marked_keys())}


if __name__ == "__main__":
    run_script(check_behaviour)
