"""After any pause, a deposed owner serves its peers no old view and resolves no alias to an old index.

Trigger: the only indexer is paused for about 8 s with its clocks stopped, and is still cut off when it
wakes. Meanwhile its successor moves an alias and stores a document. The indexer runs in `$QEMU_USER`, a
dynamically linked qemu-x86_64, so that libfaketime (`$LIBFAKETIME`) can subtract the pause from
CLOCK_BOOTTIME. In the control the clocks run. Needs root and nft, in a network namespace that has only
loopback.
"""

import os
import signal
import time
from pathlib import Path
from typing import Any

from known_support import KnownCluster, index_documents, require_success, select_differences, send_http
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_network_faults=True) as cluster:
        owner, searcher, leader = (cluster.get_node(role) for role in ("indexer", "searcher", "coordinator"))
        offset_path = Path(cluster.directory, "clock_offset")
        offset_path.write_text("+0")
        owner.stop_process(signal.SIGTERM)
        owner.command_prefix = [
            "env",
            f"LD_PRELOAD={os.environ['LIBFAKETIME']}",
            f"FAKETIME_TIMESTAMP_FILE={offset_path}",
            "FAKETIME_NO_CACHE=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=0",
            os.environ["QEMU_USER"],
            "-cpu",
            "max",
            "-U",
            "LD_PRELOAD",
        ]
        owner.start_process()
        cluster.wait_until_ready()
        for index in ("old", "new"):
            index_documents(searcher.port, index, {1: {"message": index}})
        require_success(searcher.port, "PUT", "/old/_alias/current")
        # The commit lets the searcher cache the segments.
        time.sleep(12)
        for index in ("old", "current"):
            require_success(searcher.port, "GET", f"/{index}/_search")

        owner.process.send_signal(signal.SIGSTOP)
        time.sleep(0.01)
        pause_start_time, successor = time.monotonic(), cluster.create_node("indexer")
        links = [(old, new) for old in (owner, searcher) for new in (leader, successor)]
        cluster.cut_links(links + [(new, old) for old, new in links] + [(owner, cluster.store)])
        successor.start_process()
        actions = [
            {"remove": {"index": "old", "alias": "current"}},
            {"add": {"index": "new", "alias": "current"}},
        ]
        require_success(successor.port, "POST", "/_aliases", {"actions": actions})
        require_success(successor.port, "PUT", "/old/_doc/2", {"message": "second"})
        time.sleep(6)
        if not is_control:
            offset_path.write_text(f"-{time.monotonic() - pause_start_time:.3f}")
        owner.process.send_signal(signal.SIGCONT)
        alias_response = send_http(searcher.port, "GET", "/current/_search", timeout=1)
        index_response = send_http(searcher.port, "GET", "/old/_search", timeout=1)
        print(
            f"the search of the alias got {alias_response.status}, and that of the index {index_response.status}"
        )
        actual = {
            "resolves the alias to the old index": alias_response.status == 200
            and alias_response.body["hits"]["hits"][0]["_index"] == "old",
            "answers without a write of 6 s ago": index_response.status == 200
            and len(index_response.body["hits"]["hits"]) < 2,
        }
        return select_differences(dict.fromkeys(actual, False), actual)


if __name__ == "__main__":
    run_script(check_behaviour)
