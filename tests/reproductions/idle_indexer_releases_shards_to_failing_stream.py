"""An idle indexer keeps serving reads while the store refuses all log uploads (upload.rs, `run_idle_probes`).

Trigger: one prefix of its stream refuses uploads, and all do once it starts a new stream, or else after 25 s.
Control: all refuse them from the start.
"""

# Expected failure: depends on timing
# Duration: 90 s

import re
import time
from typing import Any

from local_cluster import send_request
from operator_support import Bucket, ManualCluster, StoreProxy, write_documents
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    refused_prefixes, stream_prefixes = set(), {}

    def intercept_request(method: str, path: str, *_: Any) -> Any:
        if method != "PUT" or not (match := re.search(r"/log-(\d)/(\w+)", path)):
            return None
        prefix, stream = match.groups()
        if stream != "probe" and not refused_prefixes:
            stream_prefixes[stream] = prefix
        elif stream != "probe" and stream not in stream_prefixes:
            refused_prefixes.update("0123")
        return (500, b"<Error><Code>InternalError</Code></Error>") if prefix in refused_prefixes else None

    with ManualCluster() as cluster:
        StoreProxy(cluster.store.port - 10, cluster.store.port, intercept_request)
        _, searcher, indexer = cluster.start_cluster(Bucket(cluster.store.port - 10).url)
        write_documents(searcher.port, [("logs", "first")])
        time.sleep(25)
        refused_prefixes.update("0123" if is_control else stream_prefixes.values())
        start_time, failure_times = time.monotonic(), []
        while (seconds := time.monotonic() - start_time) < 55:
            if seconds > 25:
                refused_prefixes.update("0123")
            if send_request(searcher.port, "GET", "/logs/_count").status != 200:
                failure_times.append(round(seconds))
            time.sleep(0.5)
        print(
            *[line[11:190] for line in indexer.read_log().splitlines() if re.search("WARN|released", line)][
                :4
            ],
            sep="\n",
        )
        return {"failure_times": []}, {"failure_times": failure_times}


run_script(check_behaviour)
