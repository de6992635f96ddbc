"""Aliases and settings within one key's limit of 64 MiB exhaust the memory of every indexer in turn.

Cause: `IndexRecord::count_definition_bytes` (dunlin-catalog/src/records.rs) counts their encoded size. An
alias of 10 bytes takes about 1,000 in memory: `CatalogState::link_record` (service/state.rs) adds a
`BTreeSet` for each, in both copies of the state. A setting takes about ten times its encoding, and
`update_settings` (service/index_changes.rs) checks only the cluster's limit after each index. The failed
request is then repeated at the catalog's next owner.
- add_short_aliases: six acknowledged requests of 4 MB count as 18 MiB and leave the owner at 1,950 MB for
  good. The seventh ends it.
- add_short_settings: one request of 1.4 MB for 300 indexes.

With --control there are 300 aliases or settings.
"""

# Expected failure: depends on timing
# Duration: 90 s

from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, check_isolation, create_indexes, run_check, send_request


def add_short_aliases(port: int) -> tuple[str, str, dict[str, Any]]:
    def create_body(index_number: int) -> dict[str, Any]:
        names = (f"a{index_number}{number:05x}" for number in range(300 if IS_CONTROL else 300_000))
        return {"aliases": {name: {} for name in names}}

    for index_number in range(6):
        send_request(port, ADMINISTRATOR, "PUT", f"/acme-{index_number}", create_body(index_number))
    return "PUT", "/acme-6", {"aliases": {f"acme-{name}": {} for name in create_body(6)["aliases"]}}


def add_short_settings(port: int) -> tuple[str, str, dict[str, Any]]:
    create_indexes(port, 300)
    return (
        "PUT",
        "/acme-*/_settings",
        {f"max_{number:x}": 1 for number in range(300 if IS_CONTROL else 100_000)},
    )


run_check(
    lambda: check_isolation([add_short_aliases, add_short_settings], ["admin"], indexer_count=2, timeout=40)
)
