"""A delete with an external version creates its index, so an older version is then refused with 409.

Trigger: change events arrive out of order, which external versions exist for: `delete X version 5` on a
missing index, then `index X version 4`. `--control` creates the index first.
"""

from typing import Any

from semantics_support import IS_CONTROL, require_success, run_check, send_with_retries


def check_tombstone(ports: list[int]) -> tuple[Any, Any]:
    if IS_CONTROL:
        require_success(ports[0], "PUT", "/users")
    requests = [
        ("DELETE", "/users/_doc/x?version=5&version_type=external", None),
        ("PUT", "/users/_doc/x?version=4&version_type=external", {"name": "deleted user"}),
        ("GET", "/users/_doc/x", None),
    ]
    statuses = [f"{request[0]} {send_with_retries(ports[0], *request).status}" for request in requests]
    return ["DELETE 404", "PUT 409", "GET 404"], statuses


run_check(check_tombstone)
