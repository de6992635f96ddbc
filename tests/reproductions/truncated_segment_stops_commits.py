"""A truncated data object does not stop the commits of its shard.

Trigger: an indexer is killed after it has logged the delete of a row whose segment is the uncommitted
output of a merge, so the replay must find that row in the merge's input. The input's object is truncated,
as by an interrupted copy.
Control: the object keeps its length, and its bytes are zeroed.
"""

import threading
import time
from typing import Any

from local_cluster import encode_bulk, send_with_retries
from operator_support import (
    Bucket,
    ManualCluster,
    StoreProxy,
    run_verify,
    search_documents,
    start_nodes,
    stop_gracefully,
    write_documents,
)
from script_support import run_reproduction, wait_until


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    is_upload_failing = threading.Event()

    def fail_upload(method: str, path: str, _headers: dict[str, Any], body: Any) -> Any:
        return (500, b"") if is_upload_failing.is_set() and method == "PUT" and "/data-" in path else None

    with ManualCluster() as cluster:
        bucket, proxy_port = Bucket(cluster.store.port), cluster.store.port + 2
        StoreProxy(proxy_port, cluster.store.port, fail_upload)
        nodes = cluster.start_cluster(
            f"http://127.0.0.1:{proxy_port}/dunlin", arguments=["--shards-per-indexer=2"]
        )
        port = nodes[2].port
        write_documents(port, [("damaged", str(number)) for number in range(60_000)])
        stop_gracefully(nodes)
        key = max(bucket.list_keys("data-"), key=lambda key: len(bucket.get_object(key)))
        start_nodes(nodes)
        # Only keeps a timed commit from happening in the second before the kill.
        is_upload_failing.set()
        # A segment is rewritten once over a third of its rows are deleted.
        deletes = encode_bulk([{"delete": {"_id": str(number)}} for number in range(25_000)])
        send_with_retries(port, "POST", "/damaged/_bulk?refresh=true", deletes)
        search_documents(port, "damaged")
        time.sleep(1)
        assert send_with_retries(port, "DELETE", "/damaged/_doc/30000").status == 200
        for node in nodes:
            node.stop_process()
        is_upload_failing.clear()
        assert "60000 committed documents" in run_verify(bucket.url)[1], (
            "the merge was committed before the kill"
        )
        body = bucket.get_object(key)
        bucket.put_object(key, bytes(len(body)) if is_control else body[: len(body) // 3])
        start_nodes(nodes)
        assert write_documents(port, [("intact", "1")])
        has_committed = wait_until(lambda: "\n0 log records await" in run_verify(bucket.url)[1], 45)
        return (
            has_committed,
            f"expected a commit of index `intact` within 45 s, actual {'one' if has_committed else 'none'}",
        )


run_reproduction(check_behaviour)
