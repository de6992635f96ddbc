"""Usage is at most about 5 s old (S27) while the store fails only LIST requests.

Trigger: a client repeats `_usage/flush` after each 503, as docs/usage.md advises.
Control: the same store fault without flushes.
"""

# Duration: 60 s

import threading
import time
from typing import Any

from known_support import require_success, send_http
from local_cluster import encode_bulk
from operator_support import Bucket, ManualCluster, StoreProxy
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        is_listing_failing, flush_statuses = threading.Event(), []

        def fail_listing(method: str, path: str, *_: Any) -> Any:
            if is_listing_failing.is_set() and "list-type" in path:
                return 503, b"<Error><Code>SlowDown</Code></Error>"
            return None

        def repeat_flush() -> None:
            while is_listing_failing.is_set() and 200 not in flush_statuses:
                flush_statuses.append(send_http(port, "POST", "/_usage/flush").status)
                time.sleep(1)

        StoreProxy(cluster.store.port + 5, cluster.store.port, fail_listing)
        port = cluster.start_cluster(Bucket(cluster.store.port + 5).url)[1].port
        bulk = encode_bulk([{"create": {}}, {"message": "line"}] * 100)
        require_success(port, "POST", "/logs/_bulk", bulk)
        time.sleep(6)
        require_success(port, "POST", "/_usage/flush")
        is_listing_failing.set()
        if not is_control:
            threading.Thread(target=repeat_flush, daemon=True).start()
        time.sleep(1)
        assert not require_success(port, "POST", "/logs/_bulk", bulk)["errors"]
        time.sleep(40)
        row = require_success(port, "GET", "/_cat/usage/indices/logs?format=json")[0]
        is_listing_failing.clear()
        print("flush statuses:", flush_statuses)
        return {"total.lines": 200}, {"total.lines": int(row["total.lines"])}


if __name__ == "__main__":
    run_script(check_behaviour)
