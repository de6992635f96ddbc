"""A cluster does not become green without a line and a longer retention that it has acknowledged.

Trigger: while every node is stopped, all heads are replaced by older versions, and their copies are deleted.
The control keeps the copies.
"""

# Expected failure: depends on timing
# Duration: 30 s

from typing import Any

from known_support import index_documents, require_success, send_http
from operator_support import Bucket, ManualCluster, start_nodes, stop_gracefully
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        nodes = cluster.start_cluster(bucket.url, arguments=["--shards-per-indexer=2"])
        port = nodes[1].port
        require_success(port, "PUT", "/audit", {"settings": {"retention": "1d"}})
        index_documents(port, "audit", {1: {"message": "earlier"}})
        stop_gracefully(nodes)
        older_heads = {key: bucket.get_object(key) for key in bucket.list_keys("meta/shards/")}
        start_nodes(nodes)
        require_success(port, "PUT", "/audit/_settings", {"retention": "400d"})
        index_documents(port, "audit", {2: {"message": "later"}})
        stop_gracefully(nodes)
        if not is_control:
            bucket.delete_head_copies()
        for key, head in older_heads.items():
            bucket.put_object(key, head)
        start_nodes(nodes)
        settings = require_success(port, "GET", "/audit/_settings")["audit"]["settings"]["index"]
        return ("400d", 200), (settings["retention"], send_http(port, "GET", "/audit/_doc/2").status)


if __name__ == "__main__":
    run_script(check_behaviour)
