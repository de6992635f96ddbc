"""A bulk `delete X, index X` through an alias leaves X readable, wherever an atomic alias swap falls.

Trigger: the alias moves from `old` to `new`, which both hold X (the end of a reindex), while the bulk runs.
`--control` swaps the alias before the bulk is sent.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import encode_bulk
from semantics_support import IS_CONTROL, require_success, run_check, send_with_retries

ATTEMPT_COUNT = 15


def swap_alias(port: int, source: str, destination: str) -> None:
    actions = [
        {"remove": {"index": source, "alias": "current"}},
        {"add": {"index": destination, "alias": "current"}},
    ]
    require_success(port, "POST", "/_aliases", {"actions": actions})


def check_order(ports: list[int]) -> tuple[Any, Any]:
    with ThreadPoolExecutor(1) as executor:
        for attempt in range(ATTEMPT_COUNT):
            for index in ("old", "new"):
                require_success(ports[0], "PUT", f"/{index}/_doc/x", {"revision": 1})
            swap_alias(ports[0], "new", "old")
            swap = executor.submit(swap_alias, ports[0], "old", "new")
            if IS_CONTROL:
                swap.result()
            time.sleep(0.05 * (attempt % 5))
            lines = [{"delete": {"_id": "x"}}, {"index": {"_id": "x"}}, {"revision": 2}]
            items = require_success(ports[1], "POST", "/current/_bulk", encode_bulk(lines))["items"]
            swap.result()
            status = send_with_retries(ports[1], "GET", "/current/_doc/x").status
            outcomes = [
                (kind, item["_index"], item["status"]) for entry in items for kind, item in entry.items()
            ]
            print(f"attempt {attempt}: {outcomes}, get returned {status}")
            if status != 200:
                break
    return "get returns 200", f"get returns {status}"


run_check(check_order, profile="cloud")
