"""An upload in which one bit changes on its way to the store is refused and repeated.

Usage: changed_upload_is_acknowledged.py [data|head|log] [--control]
Trigger: a proxy inverts one bit in the body of one PUT: of a bundle (the default), a head or a log object.
The indexer is later killed and started again.
Control: the proxy changes nothing.
"""

# Variants: head log

import sys
import time
from typing import Any

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, StoreProxy, run_verify, search_documents, write_documents
from script_support import run_reproduction, wait_until

KEY_PARTS = {"data": "/data-", "head": "/meta/shards/00001/head", "log": "/log-"}


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    kind = next((argument for argument in sys.argv[1:] if argument in KEY_PARTS), "data")
    is_armed, changed_paths, integrity_headers = False, [], set()

    def intercept(method: str, path: str, headers: Any, body: Any) -> Any:
        if method == "PUT" and is_armed and KEY_PARTS[kind] in path and len(body) > 100 and not changed_paths:
            changed_paths.append(path)
            integrity_headers.update(name for name in headers if "md5" in name or "checksum" in name)
            body[len(body) // 3] ^= not is_control
            # A store refuses a body that does not match an integrity header.
            return (
                (400, b"<Error><Code>BadDigest</Code></Error>")
                if integrity_headers and not is_control
                else None
            )

    with ManualCluster() as cluster:
        bucket, proxy_port = Bucket(cluster.store.port), cluster.store.port + 1
        StoreProxy(proxy_port, cluster.store.port, intercept)
        nodes = cluster.start_cluster(Bucket(proxy_port).url, arguments=["--shards-per-indexer=2"])
        _, searcher, indexer = nodes
        assert send_with_retries(indexer.port, "PUT", "/logs").status == 200
        time.sleep(1)
        is_armed = True
        expected = write_documents(indexer.port, [("logs", str(number)) for number in range(100)])
        assert len(expected) == 100 and wait_until(lambda: changed_paths, 30)
        if kind != "log":
            # The commit ends.
            time.sleep(14 if kind == "data" else 1)
        for node in (searcher, indexer):
            node.stop_process()
            node.start_process()
        wait_until(lambda: search_documents(searcher.port, "logs")[1] == expected, 20)
        response, actual = search_documents(searcher.port, "logs")
        print(f"changed: {changed_paths}; integrity headers: {sorted(integrity_headers)}")
        print(f"verify: {run_verify(bucket.url)}")
        outcome = (
            f"{len(actual)} documents"
            if actual is not None
            else f"{response.status} {str(response.body)[:300]}"
        )
        return actual == expected, f"expected: the 100 acknowledged documents; actual: {outcome}"


run_reproduction(check_behaviour)
