"""A delete with an external version is forgotten if it is the first operation on its index, so an older
version is then stored.

Trigger: change events arrive out of order, which external versions exist for: `delete X version 5`, then
`index X version 4`. Elasticsearch and OpenSearch create the index for such a delete, answer `not_found`,
and refuse version 4 with 409. Dunlin answers the delete with 404 too (index_not_found), and then stores
the deleted document. `--control` creates the index first.

Cause: crates/dunlin-api/src/write/plan.rs `find_target` gives every delete `AutoCreate::Never`.
"""

# Expected failure: always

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
