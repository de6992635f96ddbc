"""Restoring the missing log objects, as the indexer's error asks, restores every acknowledged write (P1, O16, O17).

Trigger: a killed cluster's bucket lacks `log-*`. The nodes start and log "restore them". The objects are then copied
back in key order, one every 0.7 s, while the nodes run. The loss markers that the error names are deleted last.
Control: the indexer is stopped during the copy.
"""

# Duration: 40 s

import re
import time

from operator_support import (
    Bucket,
    ManualCluster,
    run_verify,
    search_documents,
    wait_until_green,
    write_documents,
)
from script_support import run_script, wait_until

DOCUMENT_COUNT = 20
COPY_INTERVAL_SECONDS = 0.7


def check_behaviour(is_control: bool) -> tuple[dict[str, int], dict[str, int]]:
    with ManualCluster() as cluster:
        bucket, acknowledged = Bucket(cluster.store.port), set()
        _, searcher, indexer = nodes = cluster.start_cluster(bucket.url)
        write_documents(indexer.port, [("logs", "first")])
        assert wait_until(lambda: " 1 committed document" in run_verify(bucket.url)[1], 30)
        for number in range(DOCUMENT_COUNT):
            acknowledged |= write_documents(indexer.port, [("logs", str(number))])
        for node in nodes:
            node.stop_process()
        assert len(acknowledged) == DOCUMENT_COUNT
        log_objects = {key: bucket.get_object(key) for key in bucket.list_keys("log-")}
        for key in log_objects:
            bucket.delete_object(key)
        for node in nodes:
            node.start_process()
        assert wait_until(lambda: "restore them" in indexer.read_log(), 40)
        if is_control:
            indexer.stop_process()
        for key, content in log_objects.items():
            bucket.put_object(key, content)
            time.sleep(COPY_INTERVAL_SECONDS)
        for key in set(re.findall(r"\[(log-\S+/incomplete)\]", indexer.read_log())):
            bucket.delete_object(key)
        if is_control:
            indexer.start_process()
        wait_until_green(nodes)
        _, found = search_documents(searcher.port, "logs")
        print(f"restored {len(log_objects)} objects; verify exits with {run_verify(bucket.url)[0]}")
        return {"lost_count": 0}, {"lost_count": len(acknowledged - found)}


if __name__ == "__main__":
    run_script(check_behaviour)
