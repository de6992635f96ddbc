"""One slow data prefix fails no write while indexers are added (T9, O7).

Trigger: one of the eight data prefixes, which holds no object, stops answering. The cluster then grows from 1 to 3
indexers, which adds shards, and new indexes are placed on those.
Control: no prefix is slow. With `--no-growth`, the prefix is slow and no indexer is added; that passes too.
"""

# Duration: 45 s

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import LocalCluster, send_request
from operator_support import Bucket, write_documents
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        assert write_documents(port, [("logs", "1")])
        used_prefixes = {key.split("/")[0] for key in Bucket(cluster.store.port).list_keys("data-")}
        slow_prefix = min({f"data-{number}" for number in range(8)} - used_prefixes)
        if not is_control:
            cluster.set_store_faults({"slow_prefixes": {slow_prefix: 600_000}})
        for _ in range(0 if "--no-growth" in sys.argv else 2):
            cluster.create_node("indexer").start_process()
        time.sleep(40)

        def write_line(number: int) -> Any:
            return send_request(port, "POST", f"/logs-{number}/_doc", {"message": "line"}, timeout=30)

        with ThreadPoolExecutor(24) as executor:
            responses = list(executor.map(write_line, range(24)))
        print("health:", send_request(port, "GET", "/_cluster/health").body["status"])
        failures = [response for response in responses if response.status != 201]
        print(Counter(response.status for response in responses), [failure.body for failure in failures[:1]])
        return {"failure_count": 0}, {"failure_count": len(failures)}


if __name__ == "__main__":
    run_script(check_behaviour)
