"""A listing that is answered with status 200 and a body that is no listing counts as an error, so a
takeover keeps the log.

Trigger: an indexer with acknowledged, uncommitted writes is killed and restarted. For 8 s a proxy answers
listings with 200 and an `<Error>` document. All other requests pass, and no object is lost.
Control: the same body comes with status 500.
"""

import threading
import time
from typing import Any

from operator_support import (
    Bucket,
    ManualCluster,
    StoreProxy,
    search_documents,
    wait_until_green,
    write_documents,
)
from script_support import run_reproduction, wait_until

ERROR_DOCUMENT = b'<?xml version="1.0" encoding="UTF-8"?>\n<Error><Code>InternalError</Code><Message>Retry.</Message></Error>'


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    is_faulty = threading.Event()

    def fail_listing(_method: str, path: str, _headers: dict[str, Any], body: Any) -> Any:
        return (
            (500 if is_control else 200, ERROR_DOCUMENT)
            if is_faulty.is_set() and "list-type=2" in path
            else None
        )

    with ManualCluster() as cluster:
        bucket, proxy_port = Bucket(cluster.store.port), cluster.store.port + 2
        StoreProxy(proxy_port, cluster.store.port, fail_listing)
        nodes = cluster.start_cluster(f"http://127.0.0.1:{proxy_port}/dunlin")
        indexer, acknowledged = nodes[2], set()
        for number in range(40):
            acknowledged |= write_documents(indexer.port, [("logs", f"committed-{number}")])
        assert wait_until(lambda: len(bucket.list_keys("log-")) <= 3, 60), "the log was not truncated"
        acknowledged |= write_documents(indexer.port, [("logs", f"logged-{number}") for number in range(100)])
        indexer.stop_process()
        is_faulty.set()
        indexer.start_process()
        time.sleep(8)
        is_faulty.clear()
        wait_until_green(nodes)
        response, found = search_documents(indexer.port, "logs")
        assert found is not None, response
        lost_count = len(acknowledged - found)
        return (
            lost_count == 0,
            f"expected 0 of {len(acknowledged)} acknowledged writes missing, actual {lost_count}",
        )


run_reproduction(check_behaviour)
