"""Short aliases and settings count at their size in memory, so they cannot exhaust an indexer's.

- add_short_aliases: seven requests of 4 MB, each with 300,000 aliases.
- add_short_settings: one request of 1.7 MB for 300 indexes.

With --control there are 300 aliases or settings.
"""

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
        {f"merge.{number:x}": 1 for number in range(300 if IS_CONTROL else 100_000)},
    )


run_check(
    lambda: check_isolation([add_short_aliases, add_short_settings], ["admin"], indexer_count=2, timeout=40)
)
