"""A slow indexer's shards stay served while one of its log prefixes does not answer.

Trigger: the owner begins to run for 100 ms of every 500 ms, and one of its two log prefixes stops answering
PREFIX_DELAY_SECONDS later (default 2). The control has no slow prefix. With SLOW_OWNER=0, the owner runs normally.

Cause: `is_release_expected` is false for an owner that is ejected as slow and keeps no shard, so its successor seals
the stream at once, which ends the owner's move to a new stream. The takeover then waits for the slow stripe.
"""

# Expected failure: depends on timing

import itertools
import os
import signal
import threading
import time
from typing import Any

from history_support import FaultCluster, send_http, send_until_answered
from script_support import run_script

FAULT_SECONDS = 30
MAX_GAP_SECONDS = 10


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with FaultCluster(3, 1, 1, role_arguments={"indexer": ["--shards-per-indexer=1"]}) as cluster:
        port, stop_event, success_times = (
            cluster.list_running_nodes("searcher")[0].port,
            threading.Event(),
            [],
        )
        time.sleep(15)
        send_until_answered(port, "PUT", "/logs/_doc/0", {"message": "a"})
        address = send_until_answered(port, "GET", "/_cat/shards/logs?format=json").body[0]["node"]
        owner = next(node for node in cluster.nodes if address.endswith(f":{node.port}"))

        def write_documents() -> None:
            while not stop_event.wait(0.05):
                if send_http(port, "POST", "/logs/_doc", {"message": "a"}).status == 201:
                    success_times.append(time.monotonic())

        def throttle_owner() -> None:
            while os.environ.get("SLOW_OWNER") != "0" and not stop_event.wait(0.1):
                owner.process.send_signal(signal.SIGSTOP)
                time.sleep(0.4)
                owner.process.send_signal(signal.SIGCONT)

        threads = [
            threading.Thread(target=target, daemon=True) for target in (write_documents, throttle_owner)
        ]
        threads[0].start()
        time.sleep(8)
        prefixes = send_until_answered(cluster.store.port, "GET", "/_admin/stats").body["prefixes"]
        prefix = max(
            (name for name in prefixes if name.startswith("log-")), key=lambda name: prefixes[name]["writes"]
        )
        threads[1].start()
        time.sleep(float(os.environ.get("PREFIX_DELAY_SECONDS", "2")))
        if not is_control:
            cluster.set_store_faults({"slow_prefixes": {prefix: 20_000}})
        time.sleep(FAULT_SECONDS)
        times = [*success_times, time.monotonic()]
        cluster.set_store_faults({"slow_prefixes": {}})
        stop_event.set()
        for thread in threads:
            thread.join()
        for node in cluster.nodes:
            with open(node.data_directory + ".log") as log_file:
                markers = ("quarantine", "replacing a log", "seal")
                print(
                    *(line[11:220].strip() + "\n" for line in log_file if any(m in line for m in markers)),
                    end="",
                )
        longest_gap = max(later - earlier for earlier, later in itertools.pairwise(times))
        print(f"the longest time without an acknowledged write was {longest_gap:.1f} s")
        return {"is_served": True}, {"is_served": longest_gap < MAX_GAP_SECONDS}


if __name__ == "__main__":
    run_script(check_behaviour)
