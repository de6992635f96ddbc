"""Of two concurrent alias swaps with `must_exist`, one gets 200 and the other 404.

Trigger: two clients each send `remove old (must_exist: true), add NEW` for one alias, as two instances of
a rollover job do. If both were applied, the alias would have no write index. `--control` sends the swaps
in sequence.
"""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import encode_bulk
from semantics_support import IS_CONTROL, require_success, run_check, send_with_retries

ATTEMPT_COUNT = 5


def swap_alias(port: int, alias: str, destination: str) -> int:
    actions = [
        {"remove": {"index": "old", "alias": alias, "must_exist": True}},
        {"add": {"index": destination, "alias": alias}},
    ]
    return send_with_retries(port, "POST", "/_aliases", {"actions": actions}).status


def check_swaps(ports: list[int]) -> tuple[Any, Any]:
    for index in ("old", "new-0", "new-1"):
        require_success(ports[0], "PUT", f"/{index}")
    outcomes = set()
    with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
        for attempt in range(ATTEMPT_COUNT):
            alias = f"current-{attempt}"
            require_success(ports[0], "PUT", f"/old/_alias/{alias}")
            swaps = [executor.submit(swap_alias, ports[number], alias, f"new-{number}") for number in (0, 1)]
            statuses = sorted(swap.result() for swap in swaps)
            index_count = len(require_success(ports[0], "GET", f"/_alias/{alias}"))
            items = require_success(
                ports[0], "POST", f"/{alias}/_bulk", encode_bulk([{"index": {}}, {"n": 1}])
            )["items"]
            outcomes.add(f"swaps {statuses}, {index_count} aliased, write {items[0]['index']['status']}")
    return ["swaps [200, 404], 1 aliased, write 201"], sorted(outcomes)


run_check(check_swaps)
