"""An update supports detect_noop, so `noop` means that it changed nothing, and each change raises `_version`.

Trigger: a bulk has two `doc_as_upsert` updates of one document of over 256 KiB, while searches refresh the
index. Both updates set a field to a new value. The second is sometimes reported as `noop`, without a new
version, although it is applied. The control sends the same updates without `doc_as_upsert`.
"""

import threading
import time
from typing import Any

from local_cluster import LocalCluster, send_request
from script_support import run_script
from writes_support import send_bulk

DURATION_SECONDS = 40


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        address = {"_index": "events", "_id": "large"}
        send_bulk(port, [{"index": address}, {f"field{number}": number for number in range(30_000)}])
        is_finished = threading.Event()

        def run_searches() -> None:
            while not is_finished.wait(0.005):
                send_request(port, "GET", "/events/_count?wait_for_writes=true")

        threading.Thread(target=run_searches, daemon=True).start()
        expected_results, deadline, number = ["updated", "updated"], time.monotonic() + DURATION_SECONDS, 0
        results = expected_results
        while results == expected_results and time.monotonic() < deadline:
            number += 1
            lines = []
            for field in ("first", "second"):
                lines += [{"update": address}, {"doc": {field: number}, "doc_as_upsert": not is_control}]
            items = send_bulk(port, lines)
            results = [item["result"] for item in items]
        is_finished.set()
        print(f"bulk {number}: versions {[item['_version'] for item in items]}")
        return expected_results, results


run_script(check_behaviour)
