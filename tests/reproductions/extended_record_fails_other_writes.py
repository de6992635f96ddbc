"""During a bulk of updates, the writes of another index succeed or get 429, never 503.

Trigger: a bulk of 16 KB cycles six times through 60 documents of 1 MB, with 5 MB/s to the store.
It logs 60 MB in one record, and other admitted writes wait behind it.
Control: the same updates are sorted by id, which logs the same bytes in records of 8 MiB.
"""

# Duration: 60 s

import time
from collections import Counter
from typing import Any

from known_support import KnownCluster, index_documents, send_http
from local_cluster import encode_bulk
from membership_support import BackgroundLoop
from script_support import run_script

DOCUMENT_COUNT = 60


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    role_arguments = {role: ["--disk-cache-mb=0"] for role in ("indexer", "searcher")}
    with KnownCluster(profile="cloud", role_arguments=role_arguments) as cluster:
        port = cluster.get_node("searcher").port
        for start in range(0, DOCUMENT_COUNT, 10):
            documents = {number: {"padding": " " * 10**6} for number in range(start, start + 10)}
            index_documents(port, "large", documents)
        index_documents(port, "other", {0: {"a": 1}})
        time.sleep(12)
        cluster.set_store_faults({"upload_bytes_per_second": 5_000_000})
        writes = []
        writers = BackgroundLoop(
            lambda _: writes.append(send_http(port, "POST", "/other/_doc", {"a": 1})), 4, interval=0.1
        )
        ids, lines = [str(number) for number in range(DOCUMENT_COUNT)] * 6, []
        for number, document_id in enumerate(sorted(ids) if is_control else ids):
            lines += [{"update": {"_id": document_id}}, {"doc": {"count": number}}]
        bulk = send_http(port, "POST", "/large/_bulk?filter_path=errors", encode_bulk(lines), timeout=320)
        time.sleep(3)
        writers.stop_threads()
    statuses = Counter(write.status for write in writes)
    print(f"the bulk got {bulk.status} after {bulk.end_time - bulk.start_time:.1f} s")
    print(
        f"other writes: {dict(statuses)}, the slowest {max(item.end_time - item.start_time for item in writes):.1f} s"
    )
    return {}, {status: count for status, count in statuses.items() if status not in (201, 429)}


if __name__ == "__main__":
    run_script(check_behaviour)
