"""A missing data object gives an error, never 404, and an `_mget` still returns documents of other indexes.

Trigger: the bundle that holds index `damaged` is deleted while the cluster is stopped.
Control: the bundle is corrupt instead of missing, which gives a 5xx.
"""

from local_cluster import encode_bulk, send_request
from operator_support import Bucket, ManualCluster, start_nodes, stop_gracefully, write_documents
from script_support import run_reproduction


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        nodes = cluster.start_cluster(bucket.url, arguments=["--shards-per-indexer=2"])
        port = nodes[2].port
        assert write_documents(port, [("damaged", "1")])
        stop_gracefully(nodes)
        [key] = bucket.list_keys("data-")
        if is_control:
            bucket.put_object(key, bytes(len(bucket.get_object(key))))
        else:
            bucket.delete_object(key)
        start_nodes(nodes)
        assert write_documents(port, [("intact", "1")])
        documents = [{"_index": index, "_id": "1"} for index in ("intact", "damaged")]
        multi_get = send_request(port, "POST", "/_mget", {"docs": documents})
        intact_document, damaged_document = multi_get.body["docs"]
        if not intact_document.get("found") or "error" not in damaged_document:
            return False, f"expected an _mget error only for index `damaged`, actual {multi_get.body}"
        bulk = encode_bulk(
            [{"index": {"_index": "intact"}}, {}, {"create": {"_index": "damaged", "_id": "2"}}, {}]
        )
        statuses = {
            method: send_request(port, method, "/damaged/_doc/1").status
            for method in ("HEAD", "GET", "DELETE")
        }
        statuses["_bulk"] = send_request(port, "POST", "/_bulk", bulk).status
        return 404 not in statuses.values(), f"expected no status 404, actual {statuses}"


run_reproduction(check_behaviour)
