"""A damaged segment expires in time, although a merge keeps failing on it.

Trigger: one bit of a segment is damaged, and the segment is due for a merge. Its index keeps receiving
lines.
Control: the segment is not damaged.
"""

# Duration: 90 s

import os
import time
from typing import Any

from local_cluster import encode_bulk, send_request, send_with_retries
from operator_support import Bucket, ManualCluster, send_on_new_connection, start_nodes, stop_gracefully
from script_support import run_reproduction

RETENTION_SECONDS = 60
# A quarter of the period, and 30 s for the maintenance interval.
ALLOWED_SECONDS = RETENTION_SECONDS * 5 // 4 + 30


def check_behaviour(is_control: bool) -> Any:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        nodes = cluster.start_cluster(bucket.url, arguments=["--shards-per-indexer=2"])
        port = nodes[1].port
        send_with_retries(port, "PUT", "/logs", {"settings": {"retention": f"{RETENTION_SECONDS}s"}})
        lines = []
        for number in range(3000):
            lines += [{"index": {"_index": "logs", "_id": str(number)}}, {"message": os.urandom(60).hex()}]
        assert send_with_retries(port, "POST", "/_bulk?refresh=true", encode_bulk(lines)).status == 200
        write_time, end_milliseconds = time.monotonic(), int(time.time() * 1000)
        send_with_retries(port, "GET", "/logs/_count")
        assert send_with_retries(port, "DELETE", "/logs/_doc/0").status == 200
        stop_gracefully(nodes)
        (key,) = bucket.list_keys("data-")
        content = bytearray(bucket.get_object(key))
        content[len(content) // 2] ^= not is_control
        bucket.put_object(key, bytes(content))
        start_nodes(nodes)
        send_on_new_connection(port, "POST", "/logs/_forcemerge?only_expunge_deletes=true", timeout=2.0)

        query = {"query": {"range": {"@timestamp": {"lte": end_milliseconds, "format": "epoch_millis"}}}}
        while (elapsed_seconds := time.monotonic() - write_time) < 400:
            send_on_new_connection(port, "POST", "/logs/_doc?refresh=true", {"message": "new line"})
            response = send_request(port, "POST", "/logs/_count", query)
            if response.status == 200 and response.body["count"] == 0:
                break
            time.sleep(0.1)
        outcome = f"{elapsed_seconds:.0f} s" if elapsed_seconds < 400 else "they remain after 400 s"
        summary = f"expected: the rows leave within {ALLOWED_SECONDS} s; actual: {outcome}"
        return elapsed_seconds <= ALLOWED_SECONDS, summary


run_reproduction(check_behaviour)
