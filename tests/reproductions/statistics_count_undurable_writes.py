"""`_stats` and `_cat/indices` count a write that is not durable, and that is then lost.

Trigger: uploads of the log are held for a moment, while a bulk waits for them. The indexer is then killed.
Cause: dunlin-indexer/src/state/index.rs, `add_statistics`, counts the buffer as applied, and its handler
does not wait until those records are durable.
Control: the uploads are not held, so the counted documents exist after the restart.
"""

import threading
import time
from typing import Any

from local_cluster import send_request, send_with_retries
from operator_support import Bucket, ManualCluster, StoreProxy, start_nodes, write_documents
from script_support import run_reproduction


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    is_refusing = False

    def intercept(method: str, path: str, headers: Any, body: Any) -> tuple[int, bytes] | None:
        return (500, b"") if is_refusing and method == "PUT" and "/log-" in path else None

    with ManualCluster() as cluster:
        proxy_port = cluster.store.port + 1
        StoreProxy(proxy_port, cluster.store.port, intercept)
        _, searcher, indexer = cluster.start_cluster(
            Bucket(proxy_port).url, arguments=["--shards-per-indexer=2"]
        )
        assert write_documents(searcher.port, [("logs", "first")])
        is_refusing = not is_control
        pairs = [("logs", str(number)) for number in range(100)]
        threading.Thread(
            target=write_documents, args=(indexer.port, pairs, send_request), daemon=True
        ).start()
        time.sleep(0.5)
        statistics = send_request(searcher.port, "GET", "/logs/_stats", timeout=3.0)
        table = send_request(searcher.port, "GET", "/_cat/indices/logs?format=json", timeout=3.0)
        counts = [statistics.body["_all"]["primaries"]["docs"]["count"]] if statistics.status == 200 else []
        counts += [int(table.body[0]["docs.count"] or 0)] if table.status == 200 else []
        indexer.stop_process()
        is_refusing = False
        start_nodes([indexer])
        count = send_with_retries(searcher.port, "GET", "/logs/_count?wait_for_writes=true").body["count"]
        summary = f"expected: counts of at most the {count} durable documents; actual: {counts}"
        return all(reported_count <= count for reported_count in counts), summary


run_reproduction(check_behaviour)
