"""One search by a read-only key blocks the catalog's owner, and then its successor.

Trigger: an `_msearch` header repeats the name of an alias of 1,000 indexes 1,000,000 times (9 MB).

Cause: `CatalogState::resolve_expression` (dunlin-catalog/src/service/resolve.rs) limits only the number of
wildcards, does not remove repeated terms, and runs on the owner's I/O thread with the state locked and no
deadline. The look-up is repeated at the next owner, and other tenants' look-ups wait in the same batches.

With --control the name is repeated 10 times.
"""

# Expected failure: depends on timing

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
