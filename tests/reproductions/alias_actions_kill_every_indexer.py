"""One `_aliases` request of 18 KB, within the limit of 1,024 actions, ends every indexer in turn.

Trigger: a key with `admin` on its own 100 indexes adds 1,000 aliases to all of them. Removing 20,000
aliases of one index with `DELETE /{index}/_alias/*` does the same, since the wildcard becomes 20,000
actions after the limit's check.

Cause: `Transaction::update_aliases` (dunlin-catalog/src/service/definition_changes.rs) clones each index's
record for each action, and `Transaction::changes` keeps every version: indexes * actions^2 / 2 aliases, on
an I/O thread with the writer lock held. `call_shard_owner` then repeats the request at each new owner of
the catalog for 30 s.

With --control each request changes 10 aliases.
"""

# Expected failure: depends on timing
# Duration: 70 s

from typing import Any

from guards_support import (
    ADMINISTRATOR,
    IS_CONTROL,
    check_isolation,
    create_indexes,
    require_success,
    run_check,
)


def add_many_aliases(port: int) -> tuple[str, str, dict[str, Any]]:
    create_indexes(port, 100)
    aliases = [f"acme-alias-{number}" for number in range(10 if IS_CONTROL else 1000)]
    return "POST", "/_aliases", {"actions": [{"add": {"index": "acme-*", "aliases": aliases}}]}


def remove_many_aliases(port: int) -> tuple[str, str]:
    aliases = {f"acme-alias-{number}": {} for number in range(10 if IS_CONTROL else 20_000)}
    require_success(port, ADMINISTRATOR, "PUT", "/acme-logs", {"aliases": aliases})
    return "DELETE", "/acme-logs/_alias/*"


run_check(
    lambda: check_isolation([add_many_aliases, remove_many_aliases], ["admin"], indexer_count=2, timeout=40)
)
