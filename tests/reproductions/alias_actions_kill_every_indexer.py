"""An alias request within the limit of 1,024 actions keeps every indexer within its memory limit.

Trigger: a key with `admin` on its own 100 indexes adds 1,000 aliases to all of them, or removes 20,000
aliases of one index with `DELETE /{index}/_alias/*`.

With --control each request changes 10 aliases.
"""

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
