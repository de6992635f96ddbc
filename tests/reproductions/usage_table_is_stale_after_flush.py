"""After `_usage/flush` has answered 200, the usage tables count every line acknowledged before it (S27).

Trigger: indexers are restarted one at a time with SIGTERM, which moves the collector. The new collector reads the ledger
before the old one's last swap takes effect, and answers the tables from that copy. This is a race.
Control: a searcher is restarted instead.
"""

import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, require_success
from local_cluster import send_request
from script_support import run_script

# Duration: 160 s
RUN_SECONDS = 150
WRITER_COUNT = 16


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    arguments = {"coordinator": ["--shards-per-indexer=2"]}
    with KnownCluster(
        indexer_count=2, searcher_count=2, profile="cloud", role_arguments=arguments
    ) as cluster:
        searcher, other_searcher = cluster.list_running_nodes("searcher")
        stop_event, statuses, stale_readings = threading.Event(), [], []
        require_success(searcher.port, "PUT", "/logs")

        def write_lines() -> None:
            while not stop_event.is_set():
                statuses.append(send_request(searcher.port, "POST", "/logs/_doc", {"message": "line"}).status)

        def compare_usage() -> None:
            while not stop_event.is_set():
                acknowledged_count = statuses.count(201)
                if send_request(searcher.port, "POST", "/_usage/flush").status != 200:
                    continue
                table = send_request(
                    searcher.port, "GET", "/_cat/usage/indices/logs?format=json&h=total.lines"
                )
                if (
                    table.status == 200
                    and (line_count := int(table.body[0]["total.lines"])) < acknowledged_count
                ):
                    stale_readings.append(
                        {"acknowledged_count": acknowledged_count, "total.lines": line_count}
                    )

        with ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
            futures = [executor.submit(task) for task in [compare_usage, *[write_lines] * WRITER_COUNT]]
            nodes = itertools.cycle([other_searcher] if is_control else cluster.list_running_nodes("indexer"))
            deadline, restart_count = time.monotonic() + RUN_SECONDS, 0
            try:
                while time.monotonic() < deadline and not stale_readings:
                    node = next(nodes)
                    node.stop_process(signal.SIGTERM)
                    node.start_process()
                    cluster.wait_until_ready()
                    restart_count += 1
                    time.sleep(5)
            finally:
                stop_event.set()
            for future in futures:
                future.result()
        print(f"{restart_count} restarts")
        return [], stale_readings


if __name__ == "__main__":
    run_script(check_behaviour)
