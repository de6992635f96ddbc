"""An overload of searches that wait for another replica's store reads gets 429, and none reaches a 10 s client timeout.

Trigger: an index with one segment has two replicas. 600 concurrent searches read distinct, uncached columns, on a store
that allows 20 reads a second. The control has one searcher.
"""

# Runs: only when named

import random
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import require_success, send_http
from local_cluster import LocalCluster, encode_bulk
from membership_support import BackgroundLoop
from script_support import run_script

COLUMN_COUNT = 600
CACHE_ARGUMENTS = ["--disk-cache-mb=0"]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    role_arguments = {"indexer": [*CACHE_ARGUMENTS, "--memory-cache-mb=8"], "searcher": CACHE_ARGUMENTS}
    with LocalCluster(searcher_count=1 if is_control else 2, role_arguments=role_arguments) as cluster:
        (owner,), searchers = map(cluster.list_running_nodes, ("indexer", "searcher"))
        generator, lines = random.Random(0), []
        for _ in range(100):
            document = {f"field{number}": generator.randbytes(100).hex() for number in range(COLUMN_COUNT)}
            lines += [{"index": {}}, {"@timestamp": "2020-01-01", **document}]
        require_success(owner.port, "POST", "/logs/_bulk?refresh=true", encode_bulk(lines))
        require_success(owner.port, "GET", "/logs/_count")
        for node in (*searchers, owner):
            node.stop_process(signal.SIGTERM)
            node.erase_disk()
        for node in (owner, *searchers):
            node.start_process()
        cluster.wait_until_ready()

        def send_search(number: int, column: int) -> int:
            port = searchers[number % len(searchers)].port
            body = {"size": 0, "aggs": {"values": {"terms": {"field": f"field{column}.keyword"}}}}
            return send_http(port, "POST", "/logs/_search", body, timeout=10).status

        # A unit gets its second replica from 20 searches a second.
        readers = BackgroundLoop(lambda number: send_search(number, 0), 8)
        time.sleep(8)
        cluster.set_store_faults({"shared_read_limit": 20})
        with ThreadPoolExecutor(COLUMN_COUNT) as executor:
            statuses = Counter(executor.map(send_search, range(COLUMN_COUNT), range(COLUMN_COUNT)))
        readers.stop_threads()
        print(f"searches by status, with 0 for a timeout: {dict(statuses)}")
        return {}, {status: count for status, count in statuses.items() if status not in (200, 429)}


run_script(check_behaviour)
