"""A bulk `delete X, index X` through an alias applies its items in reverse order relative to one atomic alias
swap.

Trigger: the alias moves from `old` to `new`, which both hold X (the end of a reindex), while the bulk
runs. The first item (delete) goes to `new` and the second (index) to `old`. Both are acknowledged, and a
get of X through the alias returns 404. No position of the swap before, between or after the items gives
that result. Elasticsearch resolves every item of a bulk against one cluster state. `--control` swaps the
alias before the bulk is sent.

Cause: crates/dunlin-api/src/write/plan.rs `find_target` gives deletes a target of their own, and
crates/dunlin-router/src/write.rs `fetch_targets` resolves those in a second catalog round, after the
creating targets.
"""

# Expected failure: depends on timing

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
