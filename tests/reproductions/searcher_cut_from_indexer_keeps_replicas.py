"""A searcher that cannot reach an indexer loses its replicas, so searches on the healthy nodes succeed.

Trigger: the link between one of three searchers and the indexer is cut. It keeps heartbeating.
Needs `nft` and a network namespace.
Control: the searcher is cut off from every node, so it is removed.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import encode_bulk, send_request, send_with_retries
from membership_support import DynamicCluster, get_health
from script_support import run_reproduction

INDEX_COUNT, DETECTION_SECONDS = 24, 25.0


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster(has_link_faults=True) as cluster, ThreadPoolExecutor(INDEX_COUNT) as pool:
        cluster.start_node("coordinator")
        indexer, searchers = cluster.start_node("indexer"), cluster.start_nodes("searcher", 3)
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
        cluster.partition_nodes(searchers[2:], cluster.nodes[:-1] if is_control else [indexer])
        deadline = time.monotonic() + DETECTION_SECONDS
        while time.monotonic() < deadline:
            list_failed_searches()
            time.sleep(0.5)
        failures, status = list_failed_searches(), get_health(searchers[0]).get("status")
    reason = f": {failures[0].status} {failures[0].body['error']['reason']}" if failures else ""
    return not failures, (
        f"expected {INDEX_COUNT} searches on a healthy searcher to succeed {DETECTION_SECONDS:.0f} s after the cut; "
        f"actual: {len(failures)} failed with health {status}{reason}"
    )


run_reproduction(check_behaviour)
