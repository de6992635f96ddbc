"""A shard with later settings than the catalog expires no line until an operator changes the index (command-line.md; P1).

Both runs raise a retention from 30 s to 400 days, write lines, and restore a catalog head from before that, without copies.
Trigger: a client then adds a field with `PUT /audit/_mapping`. Control: it does not.
Cause: `change_schemas` numbers the catalog's old settings above the lost version.
"""

# Duration: 110 s

import time
from typing import Any

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, run_verify, start_nodes, stop_gracefully, write_documents
from script_support import run_script

CATALOG_HEAD = "meta/shards/00000/head"
DOCUMENT_IDS = [str(number) for number in range(1_000)]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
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

        mapping = {"properties": {"user": {"type": "keyword"}}}
        assert is_control or send_with_retries(port, "PUT", "/audit/_mapping", mapping).status == 200
        time.sleep(65)
        print("verify at the end:", run_verify(bucket.url))
        documents = send_with_retries(port, "POST", "/audit/_mget", {"ids": DOCUMENT_IDS}).body["docs"]
        return len(DOCUMENT_IDS), sum(document["found"] for document in documents)


if __name__ == "__main__":
    run_script(check_behaviour)
