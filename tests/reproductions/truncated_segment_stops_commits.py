"""A truncated data object does not stop the commits of its shard.

Trigger: an indexer is killed after it has logged the delete of a row whose segment is the uncommitted
output of a merge, so the replay must find that row in the merge's input. The input's object is truncated,
as by an interrupted copy.
Control: the object keeps its length, and its bytes are zeroed.
With --slow-prefix the object is intact, and its prefix does not answer while its index is being searched.
"""

# Variants: --slow-prefix

import sys
import threading
import time
from typing import Any

from local_cluster import encode_bulk, send_request, send_with_retries
from membership_support import BackgroundLoop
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
from script_support import run_reproduction, summarize_result, wait_until


def check_slow_prefix(port: int, store_port: int) -> tuple[bool, str]:
    """Detects a commit by the head of the last shard, which has both indexes, since `verify` needs the slow prefix."""
    searches = BackgroundLoop(
        lambda _: send_request(port, "GET", "/damaged/_search", timeout=1), interval=0.2
    )
    assert write_documents(port, [("intact", "1")])
    bucket = Bucket(store_port)
    head_key = max(bucket.list_keys("meta/shards/"))
    head = bucket.get_object(head_key)
    has_committed = wait_until(lambda: bucket.get_object(head_key) != head, 45)
    intact_status = send_request(port, "GET", "/intact/_count?wait_for_writes=true").status
    send_with_retries(store_port, "PUT", "/_admin/faults", {"slow_prefixes": {}})
    searches.stop_threads()
    row_count = send_with_retries(port, "GET", "/damaged/_count").body["count"]
    expected = {"has_committed": True, "intact_status": 200, "row_count": 34_999}
    actual = {"has_committed": has_committed, "intact_status": intact_status, "row_count": row_count}
    return summarize_result(actual == expected, expected, actual)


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
        is_prefix_slow = "--slow-prefix" in sys.argv and not is_control
        if is_prefix_slow:
            faults = {"slow_prefixes": {key.split("/")[0]: 600_000}}
            send_with_retries(cluster.store.port, "PUT", "/_admin/faults", faults)
            for node in nodes:
                node.erase_disk()
        else:
            body = bucket.get_object(key)
            bucket.put_object(key, bytes(len(body)) if is_control else body[: len(body) // 3])
        start_nodes(nodes)
        if is_prefix_slow:
            return check_slow_prefix(port, cluster.store.port)
        assert write_documents(port, [("intact", "1")])
        has_committed = wait_until(lambda: "\n0 log records await" in run_verify(bucket.url)[1], 45)
        return (
            has_committed,
            f"expected a commit of index `intact` within 45 s, actual {'one' if has_committed else 'none'}",
        )


run_reproduction(check_behaviour)
