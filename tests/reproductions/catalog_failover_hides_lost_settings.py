"""An index whose shard has later settings than the catalog does not grow, and `verify` names it (command-line.md).

Both runs shorten a retention from 400 days to 1 day, add a mapping, and restore a catalog head from before that, without copies.
A shipper then sends bulks above the growth threshold. No settings are changed.
Trigger: the indexer that owns the catalog is restarted gracefully. Control: it keeps running.
"""

# Duration: 90 s

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from catalog_failover_grows_outdated_index import BULK, CATALOG_HEAD
from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, run_verify, start_nodes, stop_gracefully, write_documents
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster, ThreadPoolExecutor(4) as pool:
        bucket = Bucket(cluster.store.port)
        nodes = cluster.start_cluster(bucket.url, 2, arguments=["--shards-per-indexer=2"])
        port = nodes[1].port

        def write_and_check_growth() -> bool:
            list(pool.map(lambda _: send_with_retries(port, "POST", "/audit/_bulk", BULK), range(4)))
            rows = send_with_retries(port, "GET", "/_cat/owners?format=json").body
            return sum(int(row["docs"] or 0) > 0 for row in rows) > 1

        time.sleep(8)
        assert send_with_retries(port, "PUT", "/audit", {"settings": {"retention": "400d"}}).status == 200
        time.sleep(12)
        early_head = bucket.get_object(CATALOG_HEAD)
        assert send_with_retries(port, "PUT", "/audit/_settings", {"retention": "1d"}).status == 200
        mapping = {"properties": {"user": {"type": "keyword"}}}
        assert send_with_retries(port, "PUT", "/audit/_mapping", mapping).status == 200
        assert write_documents(port, [("audit", "1")])
        stop_gracefully(nodes)
        bucket.delete_head_copies()
        bucket.put_object(CATALOG_HEAD, early_head)
        start_nodes(nodes)
        time.sleep(10)
        exit_status, output = run_verify(bucket.url)
        assert exit_status == 1, output
        assert not wait_until(write_and_check_growth, 12, 0.4), "the index grew before the restart"
        if not is_control:
            rows = send_with_retries(port, "GET", "/_cat/owners?format=json").body
            catalog_owners = [node for node in nodes if rows[0]["node"].endswith(f":{node.port}")]
            stop_gracefully(catalog_owners)
            start_nodes(catalog_owners)
        has_grown = wait_until(write_and_check_growth, 15, 0.4)
        time.sleep(12)
        exit_status, output = run_verify(bucket.url)
        print(output)
        return {"has_grown": False, "verify": 1}, {"has_grown": has_grown, "verify": exit_status}


run_script(check_behaviour)
