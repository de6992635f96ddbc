"""One search by a read-only key does not block the catalog's owner.

Trigger: an `_msearch` header repeats the name of an alias of 1,000 indexes 1,000,000 times (9 MB).

With --control the name is repeated 10 times.
"""

from guards_support import (
    ADMINISTRATOR,
    IS_CONTROL,
    check_isolation,
    create_indexes,
    require_success,
    run_check,
)
from local_cluster import encode_bulk


def repeat_alias_name(port: int) -> tuple[str, str, bytes]:
    create_indexes(port, 1000)
    require_success(port, ADMINISTRATOR, "PUT", "/acme-*/_alias/acme-all")
    expression = ",".join(["acme-all"] * (10 if IS_CONTROL else 1_000_000))
    return "POST", "/_msearch", encode_bulk([{"index": expression}, {"size": 0}])


run_check(lambda: check_isolation([repeat_alias_name], ["read"], indexer_count=2))
