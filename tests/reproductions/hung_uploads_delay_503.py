"""While the store completes no upload, a bulk gets 503 within 9 s.

Trigger: uploads hang while reads work, and large bulks are in progress.
Control: every request to the store hangs.
Cause: `Shard::confirm_record` counts the wait as progress for as long as the unconfirmed bytes could be uploading at
32 KiB/s.
"""

# Runs: only when named
# Duration: 40 s

import os
import threading
import time

from local_cluster import LocalCluster, Response, encode_bulk, send_request, send_with_retries
from script_support import run_reproduction, summarize_result

MAX_RESPONSE_SECONDS = 10


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with LocalCluster(indexer_count=2, profile="cloud") as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        send_with_retries(port, "PUT", "/logs", {"settings": {"number_of_shards": 4}})
        responses: list[Response] = []
        end_time = time.monotonic() + 6

        def send_bulks(line_count: int) -> None:
            while time.monotonic() < end_time:
                lines: list[object] = []
                for _ in range(line_count):
                    lines += [{"index": {"_id": os.urandom(8).hex()}}, {"message": os.urandom(200).hex()}]
                responses.append(send_request(port, "POST", "/logs/_bulk", encode_bulk(lines), timeout=100))

        threads = [
            threading.Thread(target=send_bulks, args=(count,)) for count in (1, 10, 2000, 2000, 2000, 2000)
        ]
        for thread in threads:
            thread.start()
        time.sleep(4)
        cluster.set_store_faults({"stall_ms": 600_000} if is_control else {"upload_bytes_per_second": 1})
        for thread in threads:
            thread.join()
        duration = max(response.end_time - response.start_time for response in responses)
        expected = f"every response within {MAX_RESPONSE_SECONDS} s"
        return summarize_result(duration < MAX_RESPONSE_SECONDS, expected, f"{duration:.1f} s")


run_reproduction(check_behaviour)
