"""Giving up a lost log costs only its uncommitted writes, and `_settings` reports the retention in force (D1, D2).

Trigger: an index's retention is raised from 60 s to 400 days. The log of its shard's indexer is lost before the next
commit, and the operator gives it up. The catalog, on another indexer, keeps the change and never sends it again. So
`_settings` reports 400 days and `dunlin verify` passes, but the shard deletes its committed lines after 60 s.
Control: the shard commits before its log is lost.
"""

import re
import time
from typing import Any

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, run_verify, wait_until_green, write_documents
from script_support import run_script, wait_until

# Duration: 110 s
REMEDY_PATTERN = re.compile(r"by creating \[(.*?)\] with the 5 bytes")
DOCUMENT_COUNT = 1_000


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port, "live")
        nodes = cluster.start_cluster(bucket.url, 2, arguments=["--shards-per-indexer=1"])
        port = nodes[1].port

        def count_owners() -> int:
            return len(
                {row["node"] for row in send_with_retries(port, "GET", "/_cat/owners?format=json").body}
            )

        def list_remedy_keys() -> list[str]:
            return REMEDY_PATTERN.findall("".join(node.read_log() for node in nodes))

        assert wait_until(lambda: count_owners() == 2, 30)
        time.sleep(5)
        assert send_with_retries(port, "PUT", "/audit", {"settings": {"retention": "60s"}}).status == 200
        assert (
            len(write_documents(port, [("audit", str(id)) for id in range(DOCUMENT_COUNT)])) == DOCUMENT_COUNT
        )
        write_time = time.monotonic()
        largest_key = max(bucket.list_keys("log-"), key=lambda key: len(bucket.get_object(key) or b""))
        time.sleep(22)
        assert send_with_retries(port, "PUT", "/audit/_settings", {"retention": "400d"}).status == 200
        time.sleep(12 if is_control else 0)
        for node in nodes:
            node.stop_process()
        for key in bucket.list_keys("log-"):
            if key.split("/")[1] == largest_key.split("/")[1]:
                bucket.delete_object(key)
        for node in nodes:
            node.start_process()
        assert wait_until(list_remedy_keys, 60)
        bucket.put_object(list_remedy_keys()[0], b"fence")
        for key in bucket.list_keys("log-"):
            if key.endswith("/incomplete"):
                bucket.delete_object(key)
        wait_until_green(nodes)

        print("verify exits with", run_verify(bucket.url)[0])
        settings = send_with_retries(port, "GET", "/audit/_settings").body["audit"]["settings"]["index"]
        assert settings["retention"] == "400d", settings
        assert send_with_retries(port, "GET", "/audit/_count").body["count"] == DOCUMENT_COUNT
        time.sleep(max(0, write_time + 100 - time.monotonic()))
        return {"count": DOCUMENT_COUNT}, {
            "count": send_with_retries(port, "GET", "/audit/_count").body["count"]
        }


if __name__ == "__main__":
    run_script(check_behaviour)
