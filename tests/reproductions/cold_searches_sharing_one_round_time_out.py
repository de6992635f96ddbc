"""An overload of cold searches gets 429 instead of timeouts, also if they share their first reads (operations.md; T15).

Trigger: 300 concurrent searches of the same 40 uncached indexes, each for another trace. The store allows 20 reads a second.
Control: all search for the same trace.
Cause: `admit_store_wait` admits a search for all its rounds under the id of the search whose loads it shared in one round.
"""

# Runs: only when named

import random
import signal
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, require_success, send_http
from local_cluster import encode_bulk
from script_support import run_script

INDEX_COUNT, LINE_COUNT, SEARCH_COUNT, PADDING_BYTES = 40, 15, 300, 64_000
CACHE_ARGUMENTS = ["--memory-cache-mb=8", "--disk-cache-mb=0"]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(role_arguments=dict.fromkeys(("indexer", "searcher"), CACHE_ARGUMENTS)) as cluster:
        owner, searcher = map(cluster.get_node, ("indexer", "searcher"))
        generator, lines = random.Random(0), list[Any]()
        for number in range(INDEX_COUNT * LINE_COUNT):
            document = {
                "message": f"trace{number % SEARCH_COUNT}",
                "padding": generator.randbytes(PADDING_BYTES).hex(),
            }
            lines += [{"index": {"_index": f"logs-{number // LINE_COUNT}"}}, document]
        require_success(owner.port, "POST", "/_bulk?refresh=true", encode_bulk(lines))
        require_success(owner.port, "GET", "/logs-*/_count")
        for node in (searcher, owner):
            node.stop_process(signal.SIGTERM)
            node.erase_disk()
        for node in (owner, searcher):
            node.start_process()
        cluster.wait_until_ready()
        cluster.set_store_faults({"shared_read_limit": 20})

        def send_search(number: int) -> Any:
            path = f"/logs-*/_search?q=message:trace{0 if is_control else number}&_source=message"
            return send_http(searcher.port, "GET", path, timeout=10)

        with ThreadPoolExecutor(SEARCH_COUNT) as executor:
            responses = list(executor.map(send_search, range(SEARCH_COUNT)))
        counts = Counter(
            (response.status, int(response.end_time - response.start_time)) for response in responses
        )
        print(f"searches by status and seconds: {sorted(counts.items())}")
        return {"timeout_count": 0}, {"timeout_count": sum(response.status == 0 for response in responses)}


if __name__ == "__main__":
    run_script(check_behaviour)
