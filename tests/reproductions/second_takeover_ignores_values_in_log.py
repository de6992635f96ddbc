"""If the first upgraded indexer dies before its first commit, its successor types a field of 0.4.0's log by its first value.

DUNLIN_OLD_BINARY is release 0.4.0, which is killed with the lines in its log.
Trigger: the new indexer is killed while the data prefixes are slow. `--control` only ends that delay.
"""

# Expected failure: needs an earlier release

import os
from typing import Any

from local_cluster import encode_bulk
from operator_support import Bucket, ManualCluster, wait_until_green
from queries_support import SearchClient
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        url = Bucket(cluster.store.port, "cluster").url
        nodes = cluster.start_cluster(url, binary=os.environ["DUNLIN_OLD_BINARY"])
        lines = [line for code in [1] + ["refused"] * 1_000 for line in ({"create": {}}, {"code": code})]
        SearchClient(nodes[1].port).require_success("POST", "/orders/_bulk", encode_bulk(lines))
        for node in nodes:
            node.stop_process()
        cluster.set_store_faults({"slow_prefixes": {f"data-{number}": 60_000 for number in range(64)}})
        nodes = [cluster.start_node(role, url) for role in ("coordinator", "searcher", "indexer")]
        bucket = Bucket(cluster.store.port, "cluster")
        head_keys = [key for key in bucket.list_keys("meta/shards/") if key.endswith("/head")]
        # The fifth byte of a head is its format version.
        assert wait_until(lambda: all(bucket.get_object(key)[4] == 8 for key in head_keys), 40)
        if not is_control:
            nodes[2].stop_process()
            nodes[2].start_process()
        cluster.set_store_faults({})
        wait_until_green(nodes)
        client = SearchClient(nodes[1].port)
        fields = client.require_success("GET", "/orders/_field_caps?fields=code")["fields"]
        counts = client.require_success("POST", "/_query", {"query": "FROM orders | STATS COUNT(code)"})
        return (["text"], [[1_001]]), (list(fields["code"]), counts["values"])


run_script(check_behaviour)
