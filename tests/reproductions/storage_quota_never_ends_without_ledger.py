"""Writes resume about 10 s after storage is freed (S26), also while the ledger cannot be read.

Trigger: a key is past `max_stored_bytes`, the store's `usage` prefix stops answering, the collector restarts, and the
key's index is deleted. The collector measures 0 bytes, but `preview_amounts` lists only keys that are near a limit in
its own, empty ledger. So the searcher keeps refusing by its last quota table.
Control: the collector does not restart.
"""

import os
import signal
import time
from typing import Any

from known_support import KnownCluster, create_api_key, require_success, send_http
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_secret=True) as cluster:
        port, indexer = cluster.get_node("searcher").port, cluster.get_node("indexer")
        _, key_header = create_api_key(port, ["create_doc"], {"max_stored_bytes": 100_000})

        def write_line() -> int:
            return send_http(port, "POST", "/logs/_doc", {"message": "line"}, key_header).status

        require_success(port, "POST", "/logs/_doc", {"message": os.urandom(200_000).hex()}, key_header)
        assert wait_until(lambda: write_line() == 429, 60)
        cluster.set_store_faults({"slow_prefixes": {"usage": 600_000}})
        if not is_control:
            indexer.stop_process(signal.SIGTERM)
            indexer.start_process()
            cluster.wait_until_ready()
        require_success(port, "DELETE", "/logs")
        start_time = time.monotonic()
        wait_until(lambda: write_line() == 201, 75)
        response = send_http(port, "POST", "/logs/_doc", {"message": "line"}, key_header)
        print(f"{time.monotonic() - start_time:.0f} s after the deletion: {response.body!s:.250}")
        return {"status": 201}, {"status": response.status}


if __name__ == "__main__":
    run_script(check_behaviour)
