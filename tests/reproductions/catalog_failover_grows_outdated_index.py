"""A shard with later settings than the catalog expires no line until an operator changes the index (command-line.md; P1).

Both runs raise a retention from 30 s to 400 days, write lines, and restore a catalog head from before that, without copies.
A shipper then sends bulks above the growth threshold. No settings are changed.
Trigger: the indexer that owns the catalog is restarted gracefully. Control: it keeps running.
Cause: `outdated_version_numbers` is volatile, and the growth request reaches the new owner before the shard's report.
"""

# Duration: 135 s

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import encode_bulk, send_with_retries
from operator_support import Bucket, ManualCluster, run_verify, start_nodes, stop_gracefully, write_documents
from script_support import run_script, wait_until

CATALOG_HEAD = "meta/shards/00000/head"
BULK = encode_bulk([{"create": {}}, {"message": "line" + " " * 20_000}] * 200)
DOCUMENT_IDS = [str(number) for number in range(1_000)]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster, ThreadPoolExecutor(4) as pool:
        bucket = Bucket(cluster.store.port)
        nodes = cluster.start_cluster(bucket.url, 2, arguments=["--shards-per-indexer=2"])
        port = nodes[1].port
        time.sleep(8)
        assert send_with_retries(port, "PUT", "/audit", {"settings": {"retention": "30s"}}).status == 200
        time.sleep(12)
        early_head = bucket.get_object(CATALOG_HEAD)
        assert send_with_retries(port, "PUT", "/audit/_settings", {"retention": "400d"}).status == 200
        assert write_documents(port, [("audit", document_id) for document_id in DOCUMENT_IDS])
        stop_gracefully(nodes)
        bucket.delete_head_copies()
        bucket.put_object(CATALOG_HEAD, early_head)
        start_nodes(nodes)
        time.sleep(10)
        print("verify before the bulks:", run_verify(bucket.url))

        def write_and_check_growth() -> bool:
            list(pool.map(lambda _: send_with_retries(port, "POST", "/audit/_bulk", BULK), range(4)))
            rows = send_with_retries(port, "GET", "/_cat/owners?format=json").body
            return sum(int(row["docs"] or 0) > 0 for row in rows) > 1

        assert send_with_retries(port, "POST", "/audit/_bulk", BULK, timeout=20).status == 200
        print("has grown before the restart:", wait_until(write_and_check_growth, 15, 0.4))
        if not is_control:
            address = send_with_retries(port, "GET", "/_cat/owners?format=json").body[0]["node"]
            catalog_owners = [node for node in nodes if address.endswith(f":{node.port}")]
            assert catalog_owners, f"no node has {address=}"
            stop_gracefully(catalog_owners)
            start_nodes(catalog_owners)
        print("has grown:", wait_until(write_and_check_growth, 15, 0.4))
        time.sleep(50)
        print("verify at the end:", run_verify(bucket.url))
        documents = send_with_retries(port, "POST", "/audit/_mget", {"ids": DOCUMENT_IDS}).body["docs"]
        return len(DOCUMENT_IDS), sum(document["found"] for document in documents)


if __name__ == "__main__":
    run_script(check_behaviour)
