"""A partly logged bulk continues while it makes progress, for up to 5 minutes (docs/api.md, Errors in a bulk).

Trigger: one bulk updates 2,000 documents of 10 KB while the store's upload bandwidth is 400 KB/s, so over 17 s pass
between two of its records.
Control: the bandwidth is unlimited.
"""

# Duration: 170 s

import random
import time

from known_support import KnownCluster, count_documents, index_documents, send_http
from local_cluster import encode_bulk
from script_support import run_script

DOCUMENT_COUNT = 2_000


def check_behaviour(is_control: bool) -> tuple[dict[str, int], dict[str, int]]:
    with KnownCluster(indexer_count=2) as cluster:
        port = cluster.get_node("searcher").port
        for start in range(0, DOCUMENT_COUNT, 500):
            ids = range(start, start + 500)
            index_documents(port, "logs", {id: {"text": random.randbytes(5_000).hex()} for id in ids})
        time.sleep(12)
        cluster.set_store_faults({"upload_bytes_per_second": 0 if is_control else 400_000})
        updates = (({"update": {"_id": str(id)}}, {"doc": {"n": 1}}) for id in range(DOCUMENT_COUNT))
        body = encode_bulk(line for update in updates for line in update)
        response = send_http(port, "POST", "/logs/_bulk?filter_path=errors,error", body, timeout=320)
        print(
            f"{response.status} after {response.end_time - response.start_time:.1f} s: {response.body!s:.200}"
        )
        cluster.set_store_faults({"upload_bytes_per_second": 0})
        updated_count = count_documents(port, "logs", {"term": {"n": 1}})
        expected = {"status": 200, "updated_count": DOCUMENT_COUNT}
        return expected, {"status": response.status, "updated_count": updated_count}


if __name__ == "__main__":
    run_script(check_behaviour)
