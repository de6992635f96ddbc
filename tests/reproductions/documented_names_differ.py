"""Two uses that release 0.3.0 documented are read as OpenSearch 3.5 reads them.

Triggers: the exclusion of an alias, and `.keyword` below a declared text field. The control avoids each.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("logs", [{"user": "alice"}], {"user": {"type": "text"}})
    client.require_success("PUT", "/logs/_alias/current")
    yield "an excluded alias", [0], client.list_ids("logs*" if is_control else "logs*,-current", {})
    field = "user.raw" if is_control else "user.keyword"
    yield "an undeclared multi-field", [], client.list_ids("logs", {"query": {"term": {field: "alice"}}})


run_checks(list_checks)
