"""A restarted indexer serves its shards once three log prefixes accept uploads (release.rs, `hand_over_locally`).

One prefix of the indexer's stream refuses uploads until the end. The indexer is killed 6 s after it starts a new stream.
Trigger: the other prefixes refuse uploads from the start of that stream until the kill.
Control: they accept uploads throughout.
"""

# Expected failure: depends on timing
# Duration: 65 s

import re
import time
from typing import Any

from operator_support import Bucket, ManualCluster, StoreProxy, send_on_new_connection, write_documents
from script_support import run_script, wait_until

RECOVERY_TIMEOUT = 20


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    refused_prefixes, stream_prefixes, new_streams = set(), {}, set()

    def intercept_request(method: str, path: str, *_: Any) -> Any:
        if method != "PUT" or not (match := re.search(r"/log-(\d)/(\w+)", path)):
            return None
        prefix, stream = match.groups()
        if stream != "probe" and not refused_prefixes:
            stream_prefixes[stream] = prefix
        elif stream != "probe" and stream not in stream_prefixes and not new_streams:
            refused_prefixes.update("" if is_control else "0123")
            new_streams.add(stream)
        return (500, b"<Error><Code>InternalError</Code></Error>") if prefix in refused_prefixes else None

    with ManualCluster() as cluster:
        StoreProxy(cluster.store.port - 10, cluster.store.port, intercept_request)
        _, searcher, indexer = cluster.start_cluster(Bucket(cluster.store.port - 10).url)
        write_documents(searcher.port, [("logs", "first")])
        time.sleep(20)
        refused_prefixes.update(stream_prefixes.values())
        if not wait_until(lambda: new_streams, 60):
            raise TimeoutError("the indexer started no new stream within 60 s")
        time.sleep(6)
        indexer.stop_process()
        refused_prefixes.intersection_update(stream_prefixes.values())
        indexer.start_process()
        is_served = wait_until(
            lambda: send_on_new_connection(searcher.port, "GET", "/logs/_count").status == 200,
            RECOVERY_TIMEOUT,
        )
        return {"is_served": True}, {"is_served": is_served}


run_script(check_behaviour)
