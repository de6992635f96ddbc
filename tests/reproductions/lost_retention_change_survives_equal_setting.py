"""A retention that is acknowledged after a lost log was given up is the one in force (D1, D2, P1).

Trigger: an index's retention is lowered from 400 days to 60 s. The log of the catalog's indexer is lost before its next
commit, and the operator gives it up. At green health, the retention is then set to 400 days, which gets 200.
Control: the catalog commits before its log is lost.
"""

# Duration: 110 s

import re
import time
from typing import Any

from local_cluster import send_request, send_with_retries
from operator_support import Bucket, ManualCluster, run_verify, wait_until_green, write_documents
from script_support import run_script, wait_until

REMEDY_PATTERN = re.compile(r"by creating \[(.*?)\] with the 5 bytes")
DOCUMENT_COUNT = 1_000


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port, "live")
        nodes = cluster.start_cluster(bucket.url, 2, arguments=["--shards-per-indexer=1"])
        port = nodes[1].port

        def count_owners() -> int:
            rows = send_with_retries(port, "GET", "/_cat/owners?format=json").body
            return len({row["node"] for row in rows})

        def list_remedy_keys() -> list[str]:
            return REMEDY_PATTERN.findall("".join(node.read_log() for node in nodes))

        def count_documents() -> int:
            body = {"ids": [str(number) for number in range(DOCUMENT_COUNT)]}
            return sum(
                row["found"] for row in send_with_retries(port, "POST", "/audit/_mget", body).body["docs"]
            )

        assert wait_until(lambda: count_owners() == 2, 30)
        time.sleep(5)
        assert send_with_retries(port, "PUT", "/audit", {"settings": {"retention": "400d"}}).status == 200
        assert write_documents(port, [("audit", str(number)) for number in range(DOCUMENT_COUNT)])
        write_time = time.monotonic()
        shard_log_key = max(bucket.list_keys("log-"), key=lambda key: len(bucket.get_object(key) or b""))
        time.sleep(22)
        assert send_with_retries(port, "PUT", "/audit/_settings", {"retention": "60s"}).status == 200
        time.sleep(12 if is_control else 0)
        for node in nodes:
            node.stop_process()
        for key in bucket.list_keys("log-"):
            if key.split("/")[1] != shard_log_key.split("/")[1]:
                bucket.delete_object(key)
        for node in nodes:
            node.start_process()
        assert wait_until(list_remedy_keys, 60)
        bucket.put_object(list_remedy_keys()[0], b"fence")
        for key in bucket.list_keys("log-"):
            if key.endswith("/incomplete"):
                bucket.delete_object(key)
        wait_until_green(nodes)

        print("verify after giving up the log:", run_verify(bucket.url))
        assert send_with_retries(port, "PUT", "/audit/_settings", {"retention": "400d"}).status == 200
        settings = send_with_retries(port, "GET", "/audit/_settings").body["audit"]["settings"]["index"]
        assert settings["retention"] == "400d", settings
        assert count_documents() == DOCUMENT_COUNT and time.monotonic() < write_time + 58
        search = send_request(port, "GET", "/audit/_count", timeout=30)
        print("search after the acknowledgement:", search.status, str(search.body)[:300])
        time.sleep(write_time + 100 - time.monotonic())
        return (DOCUMENT_COUNT, 200), (count_documents(), search.status)


if __name__ == "__main__":
    run_script(check_behaviour)
