"""A point in time lasts for its keep-alive through merges, and a rolling restart fails no request.

Trigger: searchers are drained and restarted one at a time, oldest first, every 30 s for 7 minutes, while a
point in time is open whose segments a merge has replaced. The control restarts one searcher every 100 s. A
run takes 7.5 minutes.

With `--store-outage`, the trigger is an outage of 6 minutes instead, in which no lease can be renewed.
"""

# Duration: 450 s
# Variants: --store-outage

import signal
import sys
import time
from typing import Any

from local_cluster import LocalCluster, encode_bulk, send_with_retries

DOCUMENT_COUNT, RESTART_SECONDS = 1000, 420


def write_documents(port: int, generation: int) -> None:
    lines = []
    for number in range(DOCUMENT_COUNT):
        lines += [{"index": {"_id": str(number)}}, {"generation": generation}]
    response = send_with_retries(port, "POST", "/logs/_bulk?refresh=true", encode_bulk(lines))
    assert response.status == 200 and not response.body["errors"], response


def run_test(restart_interval: int) -> Any:
    with LocalCluster(searcher_count=3, role_arguments={"searcher": ["--disk-cache-mb=64"]}) as cluster:
        port, searchers = (
            cluster.list_running_nodes("indexer")[0].port,
            cluster.list_running_nodes("searcher"),
        )
        write_documents(port, 1)
        point_in_time_id = send_with_retries(port, "POST", "/logs/_pit?keep_alive=1h").body["id"]
        write_documents(port, 2)
        assert send_with_retries(port, "POST", "/logs/_forcemerge?only_expunge_deletes=true").status == 200
        end_time = time.monotonic() + RESTART_SECONDS
        if "--store-outage" in sys.argv and "--control" not in sys.argv:
            cluster.set_store_faults({"outage": True})
            time.sleep(360)
            cluster.set_store_faults({"outage": False})
            time.sleep(max(0, end_time - time.monotonic()))
        while time.monotonic() < end_time:
            next_time, searcher = min(end_time, time.monotonic() + restart_interval), searchers.pop(0)
            searcher.stop_process(signal.SIGTERM)
            searcher.erase_disk()
            searcher.start_process()
            send_with_retries(searcher.port, "GET", "/_ready")
            searchers.append(searcher)
            time.sleep(max(0, next_time - time.monotonic()))
        body = {"pit": {"id": point_in_time_id}, "size": DOCUMENT_COUNT, "query": {"term": {"generation": 1}}}
        try:
            response = send_with_retries(port, "POST", "/_search", body, timeout=15)
        except TimeoutError as error:
            return str(error)[:500]
        return (
            len(response.body["hits"]["hits"])
            if response.status == 200
            else f"{response.status}: {response.body}"
        )


if __name__ == "__main__":
    try:
        actual = run_test(100 if "--control" in sys.argv else 30)
    except Exception as error:
        print(f"the harness failed: {error!r}")
        sys.exit(2)
    print(f"expected {DOCUMENT_COUNT} hits in the point in time, actual {actual}")
    sys.exit(0 if actual == DOCUMENT_COUNT else 1)
