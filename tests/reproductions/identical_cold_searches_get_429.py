"""Searches that share all their store reads are no overload, so none gets 429 (B15, T15).

Trigger: 100 clients send the same search of 600 uncached indexes, on a store that allows 25 reads a second.
The cache holds all that they read, so a search that arrives late repeats no read.
Control: 20 clients, which need the same reads.
"""

# Cores: exclusive

import random
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, require_success, send_http
from local_cluster import encode_bulk
from script_support import run_script

INDEX_COUNT = 600
# A node loads only recent segments at its start.
DOCUMENT_AGE_SECONDS = 5 * 86_400


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    cache_arguments = ["--memory-cache-mb=512", "--disk-cache-mb=0"]
    client_count = 20 if is_control else 100
    with KnownCluster(role_arguments=dict.fromkeys(("indexer", "searcher"), cache_arguments)) as cluster:
        owner, searcher = map(cluster.get_node, ("indexer", "searcher"))
        actions = [{"index": {"_index": f"logs-{number}"}} for number in range(INDEX_COUNT)]
        document = {
            "@timestamp": int(time.time() - DOCUMENT_AGE_SECONDS) * 1_000,
            "message": "a",
            "padding": random.Random(0).randbytes(64_000).hex(),
        }
        bulk = encode_bulk(line for action in actions for line in (action, document))
        require_success(owner.port, "POST", "/_bulk?refresh=true", bulk)
        require_success(owner.port, "GET", "/logs-*/_count")
        for node in (searcher, owner):
            node.stop_process(signal.SIGTERM)
            node.erase_disk()
        for node in (owner, searcher):
            node.start_process()
        cluster.wait_until_ready()
        cluster.set_store_faults({"shared_read_limit": 25})
        path = "/logs-*/_search?q=message:a&size=0"
        with ThreadPoolExecutor(client_count) as executor:
            responses = list(
                executor.map(lambda _: send_http(searcher.port, "GET", path), range(client_count))
            )
        print(f"the slowest search took {max(item.end_time - item.start_time for item in responses):.1f} s")
        return {200: client_count}, dict(Counter(response.status for response in responses))


if __name__ == "__main__":
    run_script(check_behaviour)
