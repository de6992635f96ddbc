"""After any pause, a search includes every write that was acknowledged 5 s or more before it (P3).

Trigger: the only indexer acknowledges a write, and is then paused for 7 s with its clocks stopped, as a paused virtual
machine is. No link is cut, so the searcher's request shows it the pause. With `--no-coordinator` the coordinator is
stopped first. The indexer runs in `$QEMU_USER`, so that `$LIBFAKETIME` can subtract the pause from CLOCK_BOOTTIME.
Control: the clocks run during the pause.
"""

# Duration: 70 s

import os
import signal
import sys
import time
from pathlib import Path
from typing import Any

from known_support import KnownCluster, index_documents, require_success, send_http
from script_support import run_script

ROUND_COUNT = 6


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        owner, port = cluster.get_node("indexer"), cluster.get_node("searcher").port
        offset_path = Path(cluster.directory, "clock_offset")
        offset_path.write_text("+0")
        owner.stop_process(signal.SIGTERM)
        owner.command_prefix = [
            "env",
            f"LD_PRELOAD={os.environ['LIBFAKETIME']}",
            f"FAKETIME_TIMESTAMP_FILE={offset_path}",
            "FAKETIME_NO_CACHE=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=0",
            *(os.environ["QEMU_USER"], "-cpu", "max", "-U", "LD_PRELOAD"),
        ]
        owner.start_process()
        cluster.wait_until_ready()
        index_documents(port, "logs", {0: {"message": "line"}})
        if "--no-coordinator" in sys.argv:
            cluster.get_node("coordinator").stop_process()
        stopped_seconds, stale_count = 0.0, 0
        for number in range(1, ROUND_COUNT + 1):
            time.sleep(3.3)
            require_success(port, "PUT", f"/logs/_doc/{number}", {"message": "line"})
            owner.process.send_signal(signal.SIGSTOP)
            time.sleep(0.05)
            pause_start_time = time.monotonic()
            time.sleep(7)
            if not is_control:
                stopped_seconds += time.monotonic() - pause_start_time
                offset_path.write_text(f"-{stopped_seconds:.3f}")
            owner.process.send_signal(signal.SIGCONT)
            response = send_http(port, "GET", "/logs/_count")
            print(f"{number + 1} documents were acknowledged 7 s ago: {response.status} {response.body}")
            stale_count += response.status == 200 and response.body["count"] <= number
        return {"stale_count": 0}, {"stale_count": stale_count}


if __name__ == "__main__":
    run_script(check_behaviour)
