"""An indexer whose log uploads pass, but whose data objects or heads are refused, loses its shards to the others.

Trigger: a proxy answers one indexer's PUTs under `data-`, or with `--heads` under `meta/shards/`, with 403. A point in
time needs a commit on every shard.
Control: the proxy refuses nothing.
"""

# Variants: --heads

import sys
import threading
import time
from typing import Any

from local_cluster import send_request
from operator_support import Bucket, ManualCluster, StoreProxy, wait_until_green, write_documents
from script_support import run_script, wait_until

TIMEOUT_SECONDS = 60


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    is_faulty, prefix = threading.Event(), "/meta/shards/" if "--heads" in sys.argv else "/data-"

    def deny_request(method: str, path: str, *_: Any) -> tuple[int, bytes] | None:
        is_denied = is_faulty.is_set() and method == "PUT" and prefix in path
        return (403, b"<Error><Code>AccessDenied</Code></Error>") if is_denied else None

    with ManualCluster() as cluster:
        proxy_port = cluster.store.port + 2
        StoreProxy(proxy_port, cluster.store.port, deny_request)
        port = cluster.start_cluster(Bucket(cluster.store.port).url, indexer_count=2)[1].port
        wait_until_green([cluster.start_node("indexer", f"http://127.0.0.1:{proxy_port}/dunlin")])
        time.sleep(4)
        for document_id in ("1", "2"):
            pairs = [(f"logs-{number}", document_id) for number in range(23)]
            assert write_documents(port, pairs) == set(pairs)
            if not is_control:
                is_faulty.set()
        is_opened = wait_until(
            lambda: send_request(port, "POST", "/logs-*/_pit?keep_alive=1m").status == 200, TIMEOUT_SECONDS
        )
        count = send_request(port, "GET", "/logs-*/_count").body.get("count")
        return {"is_opened": True, "count": 46}, {"is_opened": is_opened, "count": count}


run_script(check_behaviour)
