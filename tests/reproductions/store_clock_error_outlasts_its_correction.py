"""After the store's clock was ahead for a few seconds, lines that are written later expire on time.

Trigger: the store's `Last-Modified` is one year ahead while the cluster starts, and is then correct. Lines
with a retention of 10 s are written 70 s later, when every clock is correct.
Control: the store's clock is always correct.
"""

# Duration: 100 s

import email.utils
import time

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, StoreProxy, write_documents
from script_support import run_reproduction, wait_until


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    offset_seconds = 0 if is_control else 365 * 86400

    def convert_header(name: str, value: str) -> str:
        if name != "last-modified":
            return value
        return email.utils.formatdate(
            email.utils.parsedate_to_datetime(value).timestamp() + offset_seconds, usegmt=True
        )

    with ManualCluster() as cluster:
        proxy_port = cluster.store.port + 1
        StoreProxy(proxy_port, cluster.store.port, convert_header=convert_header)
        port = cluster.start_cluster(Bucket(proxy_port).url, arguments=["--shards-per-indexer=2"])[1].port
        offset_seconds = 0
        for number in range(70):
            assert write_documents(port, [("other", str(number))])
            time.sleep(1)
        assert send_with_retries(port, "PUT", "/logs", {"settings": {"retention": "10s"}}).status == 200
        assert len(write_documents(port, [("logs", str(number)) for number in range(10)])) == 10

        def count_documents() -> int:
            return send_with_retries(port, "GET", "/logs/_count?wait_for_writes=true").body["count"]

        wait_until(lambda: count_documents() == 0, 120)
        document_count = count_documents()
        return document_count == 0, f"expected: 0 documents within 120 s; actual: {document_count}"


run_reproduction(check_behaviour)
