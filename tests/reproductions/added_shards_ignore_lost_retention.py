"""A longer retention that the catalog has lost stays in force until a request names a retention (command-line.md; P1).

Both runs raise a retention from 30 s to 400 days, and restore a catalog head from before that, without copies.
Bulks then exceed the growth threshold, and 1,000 lines follow.
Trigger: before the bulks, a client adds a field with `PUT /audit/_mapping`. With `--failover`, the catalog's owner
is instead restarted between the bulks. With `--restart`, every node is restarted after the mapping update.
Control: the client first sets the retention again, so the index must grow.
"""

# Duration: 150 s
# Variants: --failover --restart

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from catalog_failover_grows_outdated_index import BULK, CATALOG_HEAD
from local_cluster import encode_bulk, send_with_retries
from operator_support import Bucket, ManualCluster, run_verify, start_nodes, stop_gracefully, write_documents
from script_support import run_script, wait_until

BULK_COUNT, LINES_PER_BULK = 20, 50
AUDIT_BULK = encode_bulk([{"create": {}}, {"message": "audit"}] * LINES_PER_BULK)


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster, ThreadPoolExecutor(4) as pool:
        bucket = Bucket(cluster.store.port)
        nodes = cluster.start_cluster(bucket.url, 2, arguments=["--shards-per-indexer=2"])
        port = nodes[1].port

        def write_and_check_growth() -> bool:
            list(pool.map(lambda _: send_with_retries(port, "POST", "/audit/_bulk", BULK), range(4)))
            rows = send_with_retries(port, "GET", "/_cat/owners?format=json").body
            return sum(int(row["docs"] or 0) > 0 for row in rows) > 1

        def count_audit_lines() -> int:
            path = "/audit/_search?q=message:audit&size=0&wait_for_writes=true"
            return send_with_retries(port, "GET", path).body["hits"]["total"]["value"]

        time.sleep(8)
        assert send_with_retries(port, "PUT", "/audit", {"settings": {"retention": "30s"}}).status == 200
        time.sleep(12)
        early_head = bucket.get_object(CATALOG_HEAD)
        assert send_with_retries(port, "PUT", "/audit/_settings", {"retention": "400d"}).status == 200
        assert write_documents(port, [("audit", "1")])
        stop_gracefully(nodes)
        bucket.delete_head_copies()
        bucket.put_object(CATALOG_HEAD, early_head)
        start_nodes(nodes)
        time.sleep(10)

        if is_control:
            assert send_with_retries(port, "PUT", "/audit/_settings", {"retention": "400d"}).status == 200
        if "--failover" in sys.argv:
            print("has grown before the restart:", wait_until(write_and_check_growth, 15, 0.4))
            address = send_with_retries(port, "GET", "/_cat/owners?format=json").body[0]["node"]
            catalog_owner = next(node for node in nodes if address.endswith(f":{node.port}"))
            stop_gracefully([catalog_owner])
            start_nodes([catalog_owner])
        else:
            mapping = {"properties": {"user": {"type": "keyword"}}}
            assert send_with_retries(port, "PUT", "/audit/_mapping", mapping).status == 200
        if "--restart" in sys.argv:
            stop_gracefully(nodes)
            start_nodes(nodes)
        has_grown = wait_until(write_and_check_growth, 30, 0.4)
        assert has_grown or not is_control, "the control's index gained no shard within 30 s"
        for _ in range(BULK_COUNT):
            response = send_with_retries(port, "POST", "/audit/_bulk", AUDIT_BULK)
            assert not response.body["errors"], response.body["items"][0]
        line_count = count_audit_lines()
        assert line_count >= BULK_COUNT * LINES_PER_BULK, f"{line_count=}"
        time.sleep(65)
        print(f"{has_grown=}; verify at the end:", run_verify(bucket.url))
        return line_count, count_audit_lines()


if __name__ == "__main__":
    run_script(check_behaviour)
