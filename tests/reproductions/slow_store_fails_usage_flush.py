"""`_usage/flush` succeeds (S27) while the store answers every request, but slowly.

Trigger: each request for the `usage` prefix takes 2.2 s while a client writes.
Control: no added latency.
"""

# Duration: 60 s

import threading
import time
from typing import Any

from known_support import KnownCluster, send_http
from script_support import run_script

FLUSH_COUNT = 4


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port, is_finished = cluster.get_node("searcher").port, threading.Event()

        def write_lines() -> None:
            while not is_finished.wait(0.1):
                send_http(port, "POST", "/logs/_doc", {"message": "line"})

        threading.Thread(target=write_lines, daemon=True).start()
        time.sleep(7)
        if not is_control:
            cluster.set_store_faults({"slow_prefixes": {"usage": 2_200}})
        statuses = []
        for _ in range(FLUSH_COUNT):
            time.sleep(3)
            statuses.append(send_http(port, "POST", "/_usage/flush").status)
        is_finished.set()
        return [200] * FLUSH_COUNT, statuses


if __name__ == "__main__":
    run_script(check_behaviour)
