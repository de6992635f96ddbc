"""An overload of searches that wait for the store gets 429, and no search reaches a 10 s client timeout.

Trigger: 600 concurrent searches of distinct, uncached indexes, on a store that allows 20 reads a second.
The control sends 20.
At least 20 searches must be answered, and so must a later search of 111 indexes.
"""

import random
import signal
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import require_success, send_http
from local_cluster import LocalCluster, encode_bulk
from script_support import run_script

INDEX_COUNT = 600
# With larger caches, every segment is loaded at the start.
CACHE_ARGUMENTS = ["--memory-cache-mb=8", "--disk-cache-mb=0"]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster(role_arguments=dict.fromkeys(("indexer", "searcher"), CACHE_ARGUMENTS)) as cluster:
        (owner,), (searcher,) = map(cluster.list_running_nodes, ("indexer", "searcher"))
        actions = [{"index": {"_index": f"logs-{number}"}} for number in range(INDEX_COUNT)]
        # Smaller segments would share their reads.
        document = {"message": "a", "padding": random.Random(0).randbytes(64_000).hex()}
        bulk = encode_bulk(line for action in actions for line in (action, document))
        require_success(owner.port, "POST", "/_bulk?refresh=true", bulk)
        # A search builds the segments, so the final commit stores no checkpoint.
        require_success(owner.port, "GET", "/logs-*/_count")
        for node in (searcher, owner):
            node.stop_process(signal.SIGTERM)
            node.erase_disk()
        for node in (owner, searcher):
            node.start_process()
        cluster.wait_until_ready()
        cluster.set_store_faults({"shared_read_limit": 20})

        def send_search(number: int) -> int:
            return send_http(searcher.port, "GET", f"/logs-{number}/_search?q=message:a", timeout=10).status

        with ThreadPoolExecutor(INDEX_COUNT) as executor:
            statuses = Counter(executor.map(send_search, range(20 if is_control else INDEX_COUNT)))
        print(f"searches by status, with 0 for a timeout: {dict(statuses)}")
        failures = {status: count for status, count in statuses.items() if status not in (200, 429)}
        scan = send_http(searcher.port, "GET", "/logs-5*/_search?q=message:a", timeout=60)
        expected = {"failures": {}, "has_20_answers": True, "scan_status": 200}
        return expected, {
            "failures": failures,
            "has_20_answers": statuses[200] >= 20,
            "scan_status": scan.status,
        }


run_script(check_behaviour)
