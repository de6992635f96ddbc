"""After any pause, a searcher includes acknowledged writes and refuses an invalidated key.

Trigger: a searcher is paused for 7 s with its clocks stopped and its packets dropped, as a paused virtual
machine is. libfaketime (`$LIBFAKETIME`, the path of libfaketimeMT.so.1) subtracts the pause from the
clocks. The node reads CLOCK_BOOTTIME from the vDSO, which libfaketime cannot change, so the old view also
needs `$QEMU_USER`, the path of a dynamically linked qemu-x86_64. Without it, only the key shows the bug.
In the control the clocks run. Needs root and nft, in a network namespace that has only loopback.

Cause: `LeaseTable` (dunlin-views/src/leases.rs) and `GENERATION_VALIDITY`
(dunlin-api/src/security/authentication.rs) compare only local clocks.
"""

# Expected failure: depends on timing

import os
import signal
import time
from pathlib import Path
from typing import Any

from known_support import (
    KnownCluster,
    create_api_key,
    index_documents,
    require_success,
    select_differences,
    send_http,
)
from local_cluster import DEFAULT_HEADERS, send_request
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_secret=True, has_network_faults=True) as cluster:
        searcher, port = cluster.get_node("searcher"), cluster.get_node("indexer").port
        offset_path = Path(cluster.directory, "clock_offset")
        offset_path.write_text("+0")
        searcher.stop_process(signal.SIGTERM)
        searcher.command_prefix = [
            "env",
            f"LD_PRELOAD={os.environ['LIBFAKETIME']}",
            f"FAKETIME_TIMESTAMP_FILE={offset_path}",
            "FAKETIME_NO_CACHE=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=0",
        ]
        if os.environ.get("QEMU_USER"):
            searcher.command_prefix += [os.environ["QEMU_USER"], "-cpu", "max", "-U", "LD_PRELOAD"]
        searcher.start_process()
        cluster.wait_until_ready()
        index_documents(port, "logs", {"old": {"message": "a"}})
        key_id, key_header = create_api_key(port, ["read"])

        # A searcher takes a read lease only on a shard that it searches often.
        DEFAULT_HEADERS.update(key_header)
        end_time = time.monotonic() + 12
        while time.monotonic() < end_time:
            last_status = send_request(searcher.port, "GET", "/logs/_search").status
        if last_status != 200:
            raise RuntimeError(f"a search before the pause returned {last_status}")
        searcher.process.send_signal(signal.SIGSTOP)
        time.sleep(0.01)
        pause_start_time = time.monotonic()
        others = [node for node in cluster.nodes if node is not searcher]
        cluster.cut_links([(searcher, node) for node in others] + [(node, searcher) for node in others])
        require_success(port, "PUT", "/logs/_doc/new", {"message": "b"})
        require_success(port, "DELETE", "/_security/api_key", {"ids": [key_id]})
        time.sleep(2)
        if not is_control:
            offset_path.write_text(f"-{time.monotonic() - pause_start_time:.3f}")
        searcher.process.send_signal(signal.SIGCONT)
        key_response = send_http(
            searcher.port, "GET", "/_security/_authenticate", None, key_header, timeout=0.5
        )
        response = send_http(searcher.port, "GET", "/logs/_search", timeout=2)
        print(f"after the pause the key got {key_response.status}, and the search {response.status}")
        actual = {
            "accepts the invalidated key": key_response.status == 200,
            "answers without a write of 7 s ago": response.status == 200
            and len(response.body["hits"]["hits"]) < 2,
        }
        return select_differences(dict.fromkeys(actual, False), actual)


if __name__ == "__main__":
    run_script(check_behaviour)
