"""The catalog deletes the record of an expired scroll without a request of its key, and keeps that of a live one.

Trigger: one scroll expires after 45 s and another stays open. The records are counted in the catalog's head.
Control: the client clears the first scroll.
"""

# Duration: 150 s

import time
from typing import Any

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster
from script_support import run_reproduction

RECORD_MAGIC = b"DLSC"
TIMEOUT_SECONDS = 300


def count_records(bucket: Bucket) -> int:
    """The catalog's head holds each record twice."""
    return bucket.get_object("meta/shards/00000/head").count(RECORD_MAGIC) // 2


def check_behaviour(is_control: bool) -> Any:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        port = cluster.start_cluster(bucket.url, arguments=["--shards-per-indexer=2"])[1].port
        assert send_with_retries(port, "POST", "/logs/_doc", {"message": "line"}).status == 201
        assert send_with_retries(port, "POST", "/logs/_search?scroll=1h").status == 200
        body = {"scroll_id": send_with_retries(port, "POST", "/logs/_search?scroll=45s").body["_scroll_id"]}
        # Each page extends the scroll, so it cannot expire before its record is committed.
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while count_records(bucket) < 2:
            assert time.monotonic() < deadline, "no head lists both records"
            assert send_with_retries(port, "POST", "/_search/scroll?scroll=45s", body).status == 200
            time.sleep(1)
        if is_control:
            assert send_with_retries(port, "DELETE", "/_search/scroll", body).status == 200
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (record_count := count_records(bucket)) > 1 and time.monotonic() < deadline:
            time.sleep(1)
        freed_count = send_with_retries(port, "DELETE", "/_search/scroll/_all").body["num_freed"]
        actual = (record_count, freed_count)
        return actual == (1, 1), f"expected: 1 record and 1 open scroll; actual: {actual}"


run_reproduction(check_behaviour)
