"""Dunlin's own retries never store a line twice.

Trigger: one bulk without ids has rsyslog's headers, and the store stalls for 12 s. The client sends it once.
The control adds a `User-Agent`.
"""

import time
from typing import Any

from known_support import KnownCluster, count_documents, index_documents, send_http
from local_cluster import encode_bulk
from script_support import run_script

LINE_COUNT = 100
RSYSLOG_HEADERS = {"User-Agent": None, "Accept": "*/*", "Content-Type": "application/json; charset=utf-8"}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        index_documents(port, "logs", {"first": {"message": "first"}})
        body = encode_bulk([{"index": {"_index": "logs"}}, {"message": "repeated"}] * LINE_COUNT)
        cluster.set_store_faults({"stall_ms": 12_000})
        response = send_http(port, "POST", "/_bulk", body, {} if is_control else RSYSLOG_HEADERS, timeout=90)
        print(f"status {response.status} after {response.end_time - response.start_time:.1f} s")
        time.sleep(max(2, response.start_time + 16 - time.monotonic()))
        stored_count = count_documents(port, "logs", {"match": {"message": "repeated"}})
        return {"duplicate_count": 0}, {"duplicate_count": max(0, stored_count - LINE_COUNT)}


if __name__ == "__main__":
    run_script(check_behaviour)
