"""A wildcard skips a hidden index, also for a key that is granted the index by its exact name.

With --control the key is granted `acme-audit*`.
"""

from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster() as cluster:
        port = cluster.get_port("searcher")
        require_success(port, ADMINISTRATOR, "PUT", "/acme-audit", {"settings": {"hidden": True}})
        require_success(port, ADMINISTRATOR, "PUT", "/acme-audit/_doc/1?refresh=true", {"message": "kept"})
        _, key = cluster.create_key("acme", "acme-audit*" if IS_CONTROL else "acme-audit", ["read", "write"])
        deleted_count = require_success(port, key, "POST", "/acme-*/_delete_by_query?q=*")["deleted"]
        return deleted_count == 0, "a wildcard deletes 0 documents of a hidden index", deleted_count


run_check(check_behaviour)
