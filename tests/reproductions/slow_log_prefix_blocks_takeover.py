"""A killed indexer's shards are served again while one log prefix does not answer.

Trigger: one of the owner's two log prefixes stops answering, and the owner is killed 1 s later.
The control kills it 15 s later, when it has moved to a new stream.

Cause: a takeover seals and lists both stripes of the old stream (dunlin-log), since either may hold a
confirmed record.
"""

# Expected failure: depends on timing

import time
from typing import Any

from known_support import KnownCluster, require_success, send_http
from script_support import run_script

RECOVERY_SECONDS = 40


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port, owner = cluster.get_node("searcher").port, cluster.get_node("indexer")
        for number in range(8):
            require_success(port, "PUT", f"/logs/_doc/{number}", {"message": "a"})
        prefixes = require_success(cluster.store.port, "GET", "/_admin/stats")["prefixes"]
        prefix = max(
            (name for name in prefixes if name.startswith("log-")), key=lambda name: prefixes[name]["writes"]
        )
        cluster.set_store_faults({"slow_prefixes": {prefix: 600_000}})
        time.sleep(15 if is_control else 1)
        owner.stop_process()
        owner.start_process()
        start_time = time.monotonic()
        while (status := send_http(port, "GET", "/logs/_doc/1").status) != 200:
            if time.monotonic() - start_time > RECOVERY_SECONDS:
                break
            time.sleep(0.2)
        print(f"with {prefix} slow, a get returned {status} after {time.monotonic() - start_time:.1f} s")
        cluster.set_store_faults({"slow_prefixes": {}})
        require_success(port, "GET", "/logs/_doc/1")
        return {"get_status": 200}, {"get_status": status}


if __name__ == "__main__":
    run_script(check_behaviour)
