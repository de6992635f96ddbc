"""No search, get or page of a point in time fails while one searcher cannot reach the indexer or the store.

Trigger: the link of one of three searchers to the indexer is cut, or with `--store` its link to the store.
The requests go to every searcher, from before the leader has reacted. Needs `nft` and a network namespace.
Control: no link is cut.
"""

# Duration: 40 s
# Variants: --store

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import encode_bulk, send_request, send_with_retries
from membership_support import DynamicCluster
from reads_support import describe_response, require_status
from script_support import run_script

NAMES = [f"logs-{number}" for number in range(12)]
ROUND_COUNT = 3


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with DynamicCluster(has_link_faults=True) as cluster, ThreadPoolExecutor(64) as pool:
        cluster.start_node("coordinator")
        indexer, searchers = cluster.start_node("indexer"), cluster.start_nodes("searcher", 3)
        cluster.wait_until_ready()

        def write_lines(line_id: str, source: dict[str, Any]) -> None:
            lines = [line for name in NAMES for line in ({"index": {"_index": name, "_id": line_id}}, source)]
            require_status(send_with_retries(indexer.port, "POST", "/_bulk?refresh=true", encode_bulk(lines)))

        for name in NAMES:
            # Each shard of an index with several shards is a unit of its own.
            send_with_retries(indexer.port, "PUT", f"/{name}", {"settings": {"number_of_shards": 2}})
            old_time = int(time.time() - 86_400) * 1000
            sources = ({"@timestamp": old_time, "message": os.urandom(100).hex()} for _ in range(20_000))
            bulk = encode_bulk(line for source in sources for line in ({"index": {}}, source))
            require_status(send_with_retries(indexer.port, "POST", f"/{name}/_bulk?filter_path=errors", bulk))
        # The new owner's cache is empty, so the old lines come from the store.
        path = "/logs-*/_pit?keep_alive=5m"
        pit_ids = [require_status(send_with_retries(indexer.port, "POST", path))["id"] for _ in range(6)]
        indexer.stop_process()
        indexer = cluster.start_node("indexer")
        cluster.wait_until_ready()
        if not is_control:
            cluster.block_links(
                searchers[2:], [cluster.store.port if "--store" in sys.argv else indexer.port + 1]
            )
        requests = [(f"/{name}/_search", None) for name in [*NAMES, "logs-*"]] + [("/logs-0/_doc/0", None)]
        requests += [("/_search", {"pit": {"id": pit_id}}) for pit_id in pit_ids]
        failures = set()
        for round_number in range(ROUND_COUNT):
            write_lines(str(round_number), {"message": "line"})
            calls = [(searcher.port, "GET", *request) for searcher in searchers for request in requests]
            responses = pool.map(lambda call: send_request(*call, timeout=10.0), calls)
            failures.update(describe_response(response) for response in responses if response.status != 200)
    return [], sorted(failures)[:3]


run_script(check_behaviour)
