"""A write that is acknowledged after a lost log was given up is stored (P1, P2, C1).

Trigger: an index is created, and the indexer's log is lost before the next commit. The operator gives the log up by
creating the object that the error names. The catalog then lacks the index, which the searcher has cached.
Control: the searcher is restarted after the log was given up.
"""

# Duration: 30 s

import re
import signal
import time
from typing import Any

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, wait_until_green, write_documents
from script_support import run_script, wait_until

REMEDY_PATTERN = re.compile(r"by creating \[(.*?)\] with the 5 bytes")
WRITE_SECONDS = 3


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port, "live")
        _, searcher, indexer = nodes = cluster.start_cluster(bucket.url, arguments=["--shards-per-indexer=2"])
        assert write_documents(searcher.port, [("old", "1")])
        time.sleep(13)
        assert write_documents(searcher.port, [("new", "given-up")])
        indexer.stop_process()
        for key in bucket.list_keys("log-"):
            bucket.delete_object(key)
        indexer.start_process()
        assert wait_until(lambda: REMEDY_PATTERN.search(indexer.read_log()), 30)
        bucket.put_object(REMEDY_PATTERN.findall(indexer.read_log())[0], b"fence")
        for key in bucket.list_keys("log-"):
            if key.endswith("/incomplete"):
                bucket.delete_object(key)
        if is_control:
            searcher.stop_process(signal.SIGTERM)
            searcher.start_process()
        wait_until_green(nodes)

        ids = [f"second-{second}" for second in range(WRITE_SECONDS)]
        for document_id in ids:
            assert write_documents(searcher.port, [("new", document_id)])
            time.sleep(1)
        lost_ids = [
            id for id in ids if send_with_retries(indexer.port, "GET", f"/new/_doc/{id}").status != 200
        ]
        print(f"{len(ids)} writes were acknowledged at green health; last lost id: {lost_ids[-1:]}")
        return {"lost_count": 0}, {"lost_count": len(lost_ids)}


if __name__ == "__main__":
    run_script(check_behaviour)
