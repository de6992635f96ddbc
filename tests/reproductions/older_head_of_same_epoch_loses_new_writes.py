"""An older version of a head restarts every node, so later acknowledged writes are stored (storage.md; P1, P2).

Trigger: the indexer stops on SIGTERM, and the catalog's head is replaced by an earlier version of the same epoch.
Its copies are deleted. The searcher has cached an index that this catalog lacks.
Control: the indexer also restarts between the two versions, so they differ in their epoch.
"""

# Duration: 40 s

import signal
import time
from typing import Any

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, start_nodes, wait_until_green, write_documents
from script_support import run_script, wait_until

CATALOG_HEAD = "meta/shards/00000/head"


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port, "live")
        _, searcher, indexer = nodes = cluster.start_cluster(bucket.url, arguments=["--shards-per-indexer=2"])
        assert write_documents(searcher.port, [("old", "1")])
        time.sleep(12)
        older_head = bucket.get_object(CATALOG_HEAD)
        if is_control:
            indexer.stop_process(signal.SIGTERM)
            start_nodes([indexer])
        assert write_documents(searcher.port, [("new", "before")])
        time.sleep(12)
        indexer.stop_process(signal.SIGTERM)
        bucket.delete_head_copies()
        bucket.put_object(CATALOG_HEAD, older_head)
        indexer.start_process()
        wait_until(lambda: "restarting with empty caches" in searcher.read_log(), 25)
        wait_until_green(nodes)

        assert write_documents(searcher.port, [("new", "after")])
        return {"has_searcher_restarted": True, "get_status": 200}, {
            "has_searcher_restarted": "restarting with empty caches" in searcher.read_log(),
            "get_status": send_with_retries(indexer.port, "GET", "/new/_doc/after").status,
        }


if __name__ == "__main__":
    run_script(check_behaviour)
