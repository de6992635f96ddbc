"""A scroll gets 503, not 404, while its holders are outside the cluster for under 30 s (docs/api.md).

Trigger: one of two searchers is paused for longer than the 20 s keep-alive while the client pages, so a third searcher
replaces it as a holder. It resumes, and its outdated copy expires. Later both current holders are paused for 12 s.
Control: the first pause is shorter than the keep-alive, and that searcher is then restarted, so no copy expires.
"""

# Duration: 70 s

import signal
import threading
import time
from typing import Any

from local_cluster import encode_bulk, send_with_retries
from membership_support import DynamicCluster
from reads_support import require_status
from script_support import run_script

PAUSE_SECONDS = 12


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with DynamicCluster() as cluster:
        cluster.start_node("coordinator")
        port = cluster.start_node("indexer").port
        former_holder, *holders = cluster.start_nodes("searcher", 2)
        cluster.wait_until_ready()
        bulk = encode_bulk([{"index": {}}, {"message": "line"}] * 1_000)
        require_status(send_with_retries(port, "POST", "/logs/_bulk", bulk))
        page = require_status(send_with_retries(port, "POST", "/logs/_search?scroll=20s&size=1"))
        holders.append(cluster.start_node("searcher"))
        cluster.wait_until_ready()

        def fetch_pages(duration: float, keep_alive: str) -> int:
            """Returns the first status that is not 200 or temporary, or 200 after `duration` seconds."""
            deadline = time.monotonic() + duration
            while time.monotonic() < deadline:
                body = {"scroll_id": page["_scroll_id"], "scroll": keep_alive}
                response = send_with_retries(port, "POST", "/_search/scroll", body)
                if response.status != 200:
                    print(response.status, str(response.body)[:200])
                    return response.status
                page.update(response.body)
                time.sleep(0.5)
            return 200

        former_holder.process.send_signal(signal.SIGSTOP)
        assert fetch_pages(12 if is_control else 25, "20s") == 200
        if is_control:
            former_holder.stop_process()
            former_holder.start_process()
        former_holder.process.send_signal(signal.SIGCONT)
        assert fetch_pages(10, "10m") == 200

        for holder in holders:
            holder.process.send_signal(signal.SIGSTOP)
            threading.Timer(PAUSE_SECONDS, holder.process.send_signal, [signal.SIGCONT]).start()
        statuses = {"during_pause": fetch_pages(1, "10m")}
        time.sleep(PAUSE_SECONDS + 3)
        statuses["after_pause"] = fetch_pages(1, "10m")
        return dict.fromkeys(statuses, 200), statuses


if __name__ == "__main__":
    run_script(check_behaviour)
