"""A searcher that keeps running while the bucket is restored never answers from the previous bucket.

Trigger: the indexer and the coordinator are stopped, the bucket is replaced by an earlier consistent copy,
and they are started again. The searcher, which writes nothing, keeps running.
With `--empty` the bucket is emptied instead, and a new index is searched.
Control: the searcher is restarted too, with its data directory.
"""

# Variants: --empty

import sys
import time

from local_cluster import encode_bulk, send_with_retries
from operator_support import (
    Bucket,
    ManualCluster,
    send_on_new_connection,
    start_nodes,
    stop_gracefully,
    wait_until_green,
)
from script_support import run_reproduction


def write_lines(port: int, index: str, word: str) -> list[str]:
    """Returns the ids."""
    lines, timestamp = [], int(time.time()) // 86400 * 86400 * 1000
    for number in range(3):
        lines += [
            {"index": {"_index": index, "_id": f"{word}-{number}"}},
            {"@timestamp": timestamp, "message": word},
        ]
    response = send_with_retries(port, "POST", "/_bulk", encode_bulk(lines))
    assert response.status == 200 and not response.body["errors"], response
    return [line["index"]["_id"] for line in lines[::2]]


def search_ids(port: int, index: str) -> list[str]:
    """Returns the sorted ids, or a description of the failure."""
    response = send_on_new_connection(port, "GET", f"/{index}/_search?wait_for_writes=true")
    if response.status != 200 or response.body["_shards"]["failed"]:
        return f"status {response.status}: {response.body}"
    return sorted(hit["_id"] for hit in response.body["hits"]["hits"])


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    is_empty = "--empty" in sys.argv
    with ManualCluster() as cluster:
        bucket, backup = Bucket(cluster.store.port, "live"), Bucket(cluster.store.port, "backup")
        coordinator, searcher, indexer = cluster.start_cluster(
            bucket.url, arguments=["--shards-per-indexer=2"]
        )
        if not is_empty:
            assert send_with_retries(indexer.port, "PUT", "/tenant-a").status == 200
            stop_gracefully([coordinator, indexer])
            bucket.copy_to(backup)
            start_nodes([coordinator, indexer])
        assert write_lines(indexer.port, "tenant-a", "old") == search_ids(searcher.port, "tenant-a")

        stopped_nodes = [coordinator, indexer] + [searcher] * is_control
        stop_gracefully(stopped_nodes)
        for key in bucket.list_keys():
            bucket.delete_object(key)
        backup.copy_to(bucket)
        start_nodes(stopped_nodes)
        wait_until_green([searcher])

        index = "tenant-b" if is_empty else "tenant-a"
        expected = write_lines(indexer.port, index, "new")
        time.sleep(6)
        actual = search_ids(searcher.port, index)
        # An error would be within the promises.
        is_correct = actual == expected or (isinstance(actual, str) and not is_control)
        return is_correct, f"expected: {expected} from [{index}], or an error; actual: {actual}"


run_reproduction(check_behaviour)
