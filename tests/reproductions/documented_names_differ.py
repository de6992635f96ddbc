"""Uses that release 0.3.0 documented differ from OpenSearch 3.5 as docs/search.md says.

Triggers: the exclusion of an alias, `.keyword` below a declared text field, and a Hebrew word with two quotes, which
Lucene splits at the second. The control avoids each.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("logs", [{"user": "alice"}], {"user": {"type": "text"}})
    client.require_success("PUT", "/logs/_alias/current")
    yield (
        "an excluded alias",
        [0] if is_control else [],
        client.list_ids("logs*" if is_control else "logs*,-current", {}),
    )
    field = "user.raw" if is_control else "user.keyword"
    yield (
        "an undeclared multi-field",
        [] if is_control else [0],
        client.list_ids("logs", {"query": {"term": {field: "alice"}}}),
    )
    separator = " " if is_control else '"'
    client.create_index("hebrew", [{"message": f'\u05d0"\u05d1{separator}\u05d2'}])
    yield (
        "a Hebrew word",
        [0] if is_control else [],
        client.list_ids("hebrew", {"query": {"match": {"message": "\u05d2"}}}),
    )


run_checks(list_checks)
