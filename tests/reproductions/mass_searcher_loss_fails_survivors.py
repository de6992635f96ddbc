"""After most searchers are killed at once, the healthy ones answer every search.

Trigger: 36 of 40 searchers get SIGKILL together, as when spot machines are reclaimed. The leader keeps 20 or
more silent searchers listed for 10 s.
Control: the same searchers get SIGTERM.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Response, encode_bulk, send_request, send_with_retries
from membership_support import DynamicCluster
from script_support import run_reproduction

SURVIVOR_COUNT, LOST_COUNT, INDEX_COUNT = 4, 36, 12


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster() as cluster:
        cluster.start_node("coordinator")
        cluster.start_node("indexer")
        survivors, lost_nodes = (
            cluster.start_nodes("searcher", count) for count in (SURVIVOR_COUNT, LOST_COUNT)
        )
        cluster.wait_until_ready()
        names = [f"logs-{number}" for number in range(INDEX_COUNT)]
        for name in names:
            # Each shard of an index with several shards is a unit of its own.
            send_with_retries(survivors[0].port, "PUT", f"/{name}", {"settings": {"number_of_shards": 2}})
        lines = [line for name in names for line in ({"index": {"_index": name}}, {"message": "line"})]
        assert not send_with_retries(
            survivors[0].port, "POST", "/_bulk?refresh=true", encode_bulk(lines)
        ).body["errors"]

        def search_index(number: int) -> Response:
            return send_request(
                survivors[number % SURVIVOR_COUNT].port, "GET", f"/{names[number]}/_search", timeout=20.0
            )

        with ThreadPoolExecutor(INDEX_COUNT) as pool:
            assert all(response.status == 200 for response in pool.map(search_index, range(INDEX_COUNT)))
            time.sleep(3)
            for node in lost_nodes:
                node.process.send_signal(signal.SIGTERM if is_control else signal.SIGKILL)
            time.sleep(0.3)
            responses = list(pool.map(search_index, range(INDEX_COUNT)))
    failures = [response for response in responses if response.status != 200]
    duration = max(response.end_time - response.start_time for response in responses)
    reason = f": {failures[0].status} {failures[0].body['error']['reason']}" if failures else ""
    return not failures, (
        f"expected {INDEX_COUNT} searches on healthy searchers to succeed; actual: {len(failures)} failed, "
        f"and the slowest took {duration:.1f} s{reason}"
    )


run_reproduction(check_behaviour)
