"""A killed indexer's shards accept new lines again while one data prefix does not answer.

Trigger: the indexer restarts with each data prefix slow in turn. The control slows none.
"""

import time
from typing import Any

from known_support import require_success, send_http
from local_cluster import LocalCluster, encode_bulk
from script_support import run_script, wait_until

RECOVERY_SECONDS = 15


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster(role_arguments={"coordinator": ["--shards-per-indexer=1"]}) as cluster:
        (owner,) = cluster.list_running_nodes("indexer")
        actions = [{"index": {"_index": f"logs-{number}"}} for number in range(400)]
        bulk = encode_bulk(line for action in actions for line in (action, {"message": "a"}))
        require_success(owner.port, "POST", "/_bulk", bulk)
        time.sleep(12)
        prefixes = require_success(cluster.store.port, "GET", "/_admin/stats")["prefixes"]
        for prefix in [name for name in prefixes if name.startswith("data-") and prefixes[name]["writes"]]:
            owner.stop_process()
            owner.erase_disk()
            cluster.set_store_faults({"slow_prefixes": {} if is_control else {prefix: 600_000}})
            owner.start_process()
            if not wait_until(
                lambda: send_http(owner.port, "POST", "/logs-0/_doc", {}, timeout=3).status == 201,
                RECOVERY_SECONDS,
            ):
                return {"blocking_prefix": None}, {"blocking_prefix": prefix}
        return {"blocking_prefix": None}, {"blocking_prefix": None}


run_script(check_behaviour)
