"""While the store completes no large upload, a bulk gets 429 or 503 within 9 s.

Trigger: uploads of over 500 KB hang, and smaller ones succeed. In the control every upload hangs.
Cause: the small uploads count as evidence that the large one is in progress on a narrow link.
"""

# Expected failure: depends on timing
# Duration: 130 s

import os
import threading

from known_support import index_documents, send_http
from local_cluster import encode_bulk
from operator_support import Bucket, ManualCluster, StoreProxy
from script_support import run_reproduction, summarize_result

MAX_RESPONSE_SECONDS = 10


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    has_fault, min_hung_size = threading.Event(), 0 if is_control else 500_000

    def hold_upload(method: str, _path: str, _headers: object, body: bytearray) -> None:
        if has_fault.is_set() and method == "PUT" and len(body) >= min_hung_size:
            threading.Event().wait()

    with ManualCluster() as cluster:
        proxy_port = cluster.store.port + 1
        StoreProxy(proxy_port, cluster.store.port, hold_upload)
        port = cluster.start_cluster(Bucket(proxy_port).url)[1].port
        index_documents(port, "logs", {1: {"message": "stored"}})
        lines = [line for _ in range(4_000) for line in ({"index": {}}, {"message": os.urandom(200).hex()})]
        has_fault.set()
        response = send_http(port, "POST", "/logs/_bulk", encode_bulk(lines), timeout=120)
        duration = response.end_time - response.start_time
        return summarize_result(
            duration < MAX_RESPONSE_SECONDS,
            f"a response within {MAX_RESPONSE_SECONDS} s",
            f"{response.status} after {duration:.1f} s",
        )


if __name__ == "__main__":
    run_reproduction(check_behaviour)
