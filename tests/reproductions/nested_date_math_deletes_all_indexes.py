"""Date math is evaluated once, so `DELETE /<<_all>>` deletes nothing.

With --control the name has one pair of angle brackets, and is refused.
"""

from typing import Any
from urllib.parse import quote

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check, send_request


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster() as cluster:
        port, names = cluster.get_port("searcher"), ["audit", "logs"]
        for name in names:
            require_success(port, ADMINISTRATOR, "PUT", f"/{name}/_doc/1", {"message": "kept"})
        response = send_request(
            port, ADMINISTRATOR, "DELETE", "/" + quote("<_all>" if IS_CONTROL else "<<_all>>")
        )
        remaining_names = sorted(require_success(port, ADMINISTRATOR, "GET", "/_alias"))
        return (
            response.status in (400, 404) and remaining_names == names,
            f"status 400 or 404 and the indexes {names}",
            f"status {response.status} and the indexes {remaining_names}",
        )


run_check(check_behaviour)
