"""The actions of one `_aliases` request are applied atomically (docs/api.md; C4).

Trigger: two clients each send `remove logs-* current` with `add NEW_INDEX current`, and the second creates its index
while the first request runs. Both get 200. In either order the alias would have one index, but it has two, so every
write through it gets a permanent 400.

`--control` creates the second index before the first request starts.
"""

# Duration: 30 s

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import LocalCluster, send_with_retries
from reads_support import require_status
from script_support import run_script

ROUND_COUNT = 10
# Each further action of the first request widens the race by one store request.
READ_ALIAS_COUNT = 8


def compute_results(is_control: bool) -> tuple[Any, Any]:
    expected = {"index_count": 1, "write_status": 201}
    with LocalCluster(profile="cloud") as cluster, ThreadPoolExecutor(1) as pool:
        port = cluster.list_running_nodes("indexer")[0].port

        def send_json(method: str, path: str, body: Any = None) -> Any:
            return require_status(send_with_retries(port, method, path, body))

        def swap_alias(index_name: str, read_alias_count: int) -> None:
            aliases = ["current", *(f"team-{number}" for number in range(read_alias_count))]
            actions = [{"remove": {"index": "logs-*", "alias": "current"}}]
            actions += [{"add": {"index": index_name, "alias": alias}} for alias in aliases]
            send_json("POST", "/_aliases", {"actions": actions})

        send_json("PUT", "/logs-initial", {"aliases": {"current": {}}})
        for round_number in range(ROUND_COUNT):
            first_name, second_name = f"logs-{round_number}-a", f"logs-{round_number}-b"
            send_json("PUT", f"/{first_name}")
            if is_control:
                send_json("PUT", f"/{second_name}")
            first_swap = pool.submit(swap_alias, first_name, READ_ALIAS_COUNT)
            time.sleep(0.2)
            if not is_control:
                send_json("PUT", f"/{second_name}")
            swap_alias(second_name, 0)
            first_swap.result()
            actual = {
                "index_count": len(send_json("GET", "/_alias/current")),
                "write_status": send_with_retries(port, "POST", "/current/_doc", {"message": "line"}).status,
            }
            if actual != expected:
                return expected, actual
    return expected, expected


run_script(compute_results)
