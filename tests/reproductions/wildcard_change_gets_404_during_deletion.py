"""A wildcard selects the indexes that exist (C3), so a change of `logs-*` succeeds before and after a deletion.

Trigger: another index that matches the wildcard is deleted concurrently. A change of settings, mapping or aliases then
gets 404 `no such index [UUID]`, and applies to no index. Clients do not retry a 404.

`--control` deletes indexes that the wildcard does not match.
"""

# Duration: 25 s

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import LocalCluster, send_with_retries
from reads_support import require_status
from script_support import run_script

ROUND_COUNT = 8
CHANGES = {
    "_settings": {"index.retention": "400d"},
    "_mapping": {"properties": {"level": {"type": "keyword"}}},
    "_alias/all-logs": None,
}


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster(profile="cloud") as cluster, ThreadPoolExecutor(64) as pool:
        port = cluster.list_running_nodes("indexer")[0].port
        require_status(send_with_retries(port, "PUT", "/logs-kept"))
        deleted_path = "/other-old" if is_control else "/logs-old"
        failures = {}
        for _ in range(ROUND_COUNT):
            require_status(send_with_retries(port, "PUT", deleted_path))
            deletion, changes = pool.submit(send_with_retries, port, "DELETE", deleted_path), []
            while not deletion.done():
                for name, body in CHANGES.items():
                    changes.append(
                        (name, pool.submit(send_with_retries, port, "PUT", f"/logs-*/{name}", body))
                    )
                time.sleep(0.1)
            require_status(deletion.result())
            for name, change in changes:
                if (response := change.result()).status != 200:
                    failures[name] = f"{response.status} {response.body['error']['reason']}"
    return {}, failures


run_script(compute_results)
