"""In a store outage, a search with `allow_partial_search_results=true` does not wait for each uncached segment.

Trigger: the store answers every request with 503. The searcher has cached the searched columns of 6
segments, but not their sources.
With `--control` the search asks for no hits, so it needs only cached bytes.
"""

# Duration: 70 s

import random
import time
from typing import Any

from local_cluster import LocalCluster, encode_bulk, send_request, send_with_retries
from reads_support import HarnessError, describe_response, list_bundles, require_status, run_main
from script_support import wait_until

INDEX_COUNT = 6
DOCUMENT_COUNT = 20_000
# The 8 s wait for a confirmed view, one store timeout of 15 s, and a margin.
MAX_DURATION = 40
SEARCH = {"sort": [{"number": "desc"}]}


def run_test(is_control: bool) -> tuple[bool, str, Any]:
    with LocalCluster() as cluster:
        port, indexer = (
            cluster.list_running_nodes("searcher")[0].port,
            cluster.list_running_nodes("indexer")[0],
        )
        names, start_milliseconds = (
            [f"day-{day}" for day in range(INDEX_COUNT)],
            int(time.time() - 20 * 86_400) * 1000,
        )
        for day, name in enumerate(names):
            lines = []
            for number in range(day * DOCUMENT_COUNT, (day + 1) * DOCUMENT_COUNT):
                document = {"@timestamp": start_milliseconds + number, "number": number}
                lines += [{"create": {}}, {**document, "message": random.randbytes(100).hex()}]
            require_status(send_request(port, "POST", f"/{name}/_bulk", encode_bulk(lines)))
        if not wait_until(lambda: len(list_bundles(cluster)) >= INDEX_COUNT, 40):
            raise HarnessError(f"fewer than {INDEX_COUNT} bundles were committed within 40 s")
        time.sleep(2)
        # Empties the owner's caches, so that the old rows come from the store.
        indexer.stop_process()
        indexer.start_process()
        cluster.wait_until_ready()
        path = (
            f"/{','.join(names)}/_search?filter_path=took,timed_out,_shards.failed,hits.total,hits.hits.sort"
        )
        require_status(send_with_retries(port, "POST", path, {**SEARCH, "_source": False}))
        cluster.set_store_faults({"outage": True})
        time.sleep(3)
        body = {**SEARCH, "size": 0 if is_control else 10}
        response = send_request(
            port, "POST", path + "&allow_partial_search_results=true", body, timeout=MAX_DURATION + 5
        )
        duration = response.end_time - response.start_time
        is_correct = response.status == 200 and duration <= MAX_DURATION
        return (
            is_correct,
            f"a labelled result within {MAX_DURATION} s",
            f"{duration:.0f} s, {describe_response(response)}",
        )


run_main(run_test)
