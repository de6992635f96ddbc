"""Without a coordinator, a searcher that restarts on its address fails no search on the healthy nodes.

Trigger: the only coordinator is down. One of three searchers is killed and restarts on the same address.
The other nodes still list its predecessor.
Control: the searcher is not restarted.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import encode_bulk, send_request, send_with_retries
from membership_support import DynamicCluster
from script_support import run_reproduction

INDEX_COUNT = 24


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster() as cluster, ThreadPoolExecutor(INDEX_COUNT) as pool:
        coordinator, indexer = cluster.start_node("coordinator"), cluster.start_node("indexer")
        searchers = cluster.start_nodes("searcher", 3)
        cluster.wait_until_ready()
        names = [f"logs-{number}" for number in range(INDEX_COUNT)]
        for name in names:
            # Each shard of an index with several shards is a unit of its own.
            send_with_retries(indexer.port, "PUT", f"/{name}", {"settings": {"number_of_shards": 2}})
        lines = [line for name in names for line in ({"index": {"_index": name}}, {"message": "line"})]
        assert not send_with_retries(indexer.port, "POST", "/_bulk?refresh=true", encode_bulk(lines)).body[
            "errors"
        ]

        def list_failed_searches() -> list[Any]:
            responses = pool.map(
                lambda name: send_request(searchers[0].port, "GET", f"/{name}/_search", timeout=20.0), names
            )
            return [response for response in responses if response.status != 200]

        assert not list_failed_searches()
        time.sleep(2)
        coordinator.stop_process()
        searchers[2].stop_process()
        assert not list_failed_searches()
        if not is_control:
            searchers[2].start_process()
        time.sleep(3)
        first_failures, failures = list_failed_searches(), list_failed_searches()
    reason = f": {failures[0].status} {failures[0].body['error']['reason']}" if failures else ""
    return not (first_failures or failures), (
        f"expected two rounds of {INDEX_COUNT} searches on a healthy searcher to succeed; "
        f"actual: {len(first_failures)} and {len(failures)} failed{reason}"
    )


run_reproduction(check_behaviour)
