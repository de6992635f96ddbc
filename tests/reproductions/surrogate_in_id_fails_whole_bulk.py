"""An `_id` with half of a surrogate pair does not fail the other items of its bulk.

Trigger: JavaScript or Java truncates a string inside an emoji. `--control` sends the whole emoji.
"""

from typing import Any

from local_cluster import encode_bulk
from semantics_support import IS_CONTROL, run_check, send_with_retries


def check_bulk(ports: list[int]) -> tuple[Any, Any]:
    identifiers = ["first", "user-\U0001f600" if IS_CONTROL else "user-\ud83d", "last"]
    lines = [
        line for identifier in identifiers for line in ({"index": {"_id": identifier}}, {"user": identifier})
    ]
    status = send_with_retries(ports[0], "POST", "/events/_bulk", encode_bulk(lines)).status
    return (
        "bulk 200, get 200",
        f"bulk {status}, get {send_with_retries(ports[0], 'GET', '/events/_doc/last').status}",
    )


run_check(check_bulk)
