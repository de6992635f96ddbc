"""An admitted bulk waits for its upload at 32 KiB/s or more (docs/storage.md), and later writes are then accepted.

Trigger: the store's upload bandwidth is 200 KB/s, and one bulk compresses to 4 MB, which is 20 s of upload.
Control: the bandwidth is 400 KB/s.
"""

# Duration: 70 s

import random

from known_support import KnownCluster, index_documents, send_http
from local_cluster import encode_bulk, read_metrics
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[dict[str, int], dict[str, int]]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        index_documents(port, "logs", {"first": {}})
        documents = [{"text": random.randbytes(5_000).hex()} for _ in range(800)]
        body = encode_bulk(line for document in documents for line in ({"index": {}}, document))
        cluster.set_store_faults({"upload_bytes_per_second": 400_000 if is_control else 200_000})
        status = send_http(port, "POST", "/logs/_bulk?filter_path=errors,error", body, timeout=320).status
        is_writable = wait_until(lambda: send_http(port, "POST", "/logs/_doc", {}).status == 201, 90, 10)
        byte_count = read_metrics(cluster.get_node("indexer").port)["dunlin_log_uploaded_bytes_total"]
        print(f"log uploads of {byte_count / 1e6:.0f} MB were started")
        return {"status": 200, "is_writable": True}, {"status": status, "is_writable": is_writable}


if __name__ == "__main__":
    run_script(check_behaviour)
