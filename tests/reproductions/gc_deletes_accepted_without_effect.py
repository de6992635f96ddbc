"""`index.gc_deletes: 1h` is refused, or keeps a delayed older version from replacing a deleted document.

Trigger: `delete X version 5`, and 70 s later `index X version 4`. `--control` sends it after 1 s.
"""

import time
from typing import Any

from semantics_support import IS_CONTROL, require_success, run_check, send_with_retries


def check_tombstone(ports: list[int]) -> tuple[Any, Any]:
    if send_with_retries(ports[0], "PUT", "/users", {"settings": {"gc_deletes": "1h"}}).status == 400:
        return "refused or applied", "refused or applied"
    require_success(ports[0], "PUT", "/users/_doc/x?version=3&version_type=external", {"revision": 3})
    require_success(ports[0], "DELETE", "/users/_doc/x?version=5&version_type=external")
    time.sleep(1 if IS_CONTROL else 70)
    response = send_with_retries(
        ports[0], "PUT", "/users/_doc/x?version=4&version_type=external", {"revision": 4}
    )
    return "status 409", f"status {response.status}"


run_check(check_tombstone)
