"""With `allow_partial_search_results=true`, a search ends soon after its timeout although its fetch is slow.

Trigger: the searcher has cached the searched columns but not the sources, and the data prefixes answer
after 15 s.
With `--control` the search does not allow partial results, and gets its 503 after about 1 s.
"""

import random
import time
from typing import Any

from local_cluster import LocalCluster, encode_bulk, send_request, send_with_retries
from reads_support import HarnessError, describe_response, list_bundles, require_status, run_main
from script_support import wait_until

MAX_DURATION = 4.0
SEARCH = {"sort": [{"number": "desc"}], "size": 10}


def run_test(is_control: bool) -> tuple[bool, str, Any]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        lines, start_milliseconds = [], int(time.time() - 86_400) * 1000
        for number in range(20_000):
            message = random.Random(number).randbytes(100).hex()
            lines += [
                {"create": {}},
                {"@timestamp": start_milliseconds + number, "number": number, "message": message},
            ]
        require_status(send_request(port, "POST", "/logs/_bulk", encode_bulk(lines)))
        if not wait_until(lambda: list_bundles(cluster), 30):
            raise HarnessError("the bulk was not committed within 30 s")
        # Empties the owner's caches, so that the day-old rows come from the store.
        indexer = cluster.list_running_nodes("indexer")[0]
        indexer.stop_process()
        indexer.start_process()
        cluster.wait_until_ready()
        # Caches the searched columns, but no sources.
        require_status(send_with_retries(port, "POST", "/logs/_search", {**SEARCH, "_source": False}))
        cluster.set_store_faults({"slow_prefixes": {f"data-{number}": 15_000 for number in range(8)}})
        path = f"/logs/_search?timeout=1s&allow_partial_search_results={str(not is_control).lower()}"
        response = send_request(
            port, "POST", path + "&filter_path=took,timed_out,_shards", SEARCH, timeout=90
        )
        duration = response.end_time - response.start_time
        actual = f"{duration:.1f} s, {describe_response(response)}"
        return duration <= MAX_DURATION, f"an answer within {MAX_DURATION} s", actual


run_main(run_test)
