"""The counts of a node that returns after a long partition are added once.

Trigger: a searcher is cut off right after its counts were stored, and returns when the collector's wall
clock is 3 days later. libfaketime (`$LIBFAKETIME`, the path of libfaketimeMT.so.1) advances that clock.
The control advances it 1 day. Needs root and nft, in a network namespace that has only loopback.
"""

import os
import signal
import time
from pathlib import Path
from typing import Any

from known_support import KnownCluster, count_documents, index_documents, require_success
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_network_faults=True) as cluster:
        collector, searcher = cluster.get_node("indexer"), cluster.get_node("searcher")
        offset_path = Path(cluster.directory, "clock_offset")
        offset_path.write_text("+0")
        collector.stop_process(signal.SIGTERM)
        collector.command_prefix = [
            "env",
            f"LD_PRELOAD={os.environ['LIBFAKETIME']}",
            f"FAKETIME_TIMESTAMP_FILE={offset_path}",
            "FAKETIME_CACHE_DURATION=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
        ]
        collector.start_process()
        cluster.wait_until_ready()
        index_documents(collector.port, "logs", {"first": {"message": "a"}})
        require_success(collector.port, "POST", "/_usage/flush")
        index_documents(searcher.port, "logs", {number: {"message": "a"} for number in range(100)})
        require_success(collector.port, "POST", "/_usage/flush")
        others = [node for node in cluster.nodes if node is not searcher]
        cluster.cut_links([(searcher, node) for node in others] + [(node, searcher) for node in others])
        offset_path.write_text("+1d" if is_control else "+3d")
        # The collector's connection to the searcher must close, or it would deliver the confirmation later.
        time.sleep(40)
        index_documents(collector.port, "logs", {"last": {"message": "a"}})
        require_success(collector.port, "POST", "/_usage/flush")
        cluster.restore_links()
        cluster.wait_until_ready()
        time.sleep(12)
        require_success(collector.port, "POST", "/_usage/flush")
        (row,) = require_success(collector.port, "GET", "/_cat/usage/indices/logs?format=json")
        return {"total.lines": count_documents(collector.port, "logs")}, {
            "total.lines": int(row["total.lines"])
        }


if __name__ == "__main__":
    run_script(check_behaviour)
