"""A prefix without a field finds a string that starts with it (Q1, Q21, W26).

Trigger: one plain 0 follows quoted order ids. `5031*` then finds none of them, and `NOT 5031*` finds all.
The control quotes the 0. The expected values are those of OpenSearch.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("logs-shop", [{"order_id": "50317788"}, {"order_id": "61200413"}])
    client.write_documents("logs-shop", [{"order_id": "0" if is_control else 0}], first_id=2)
    for text in ["50317788", "5031*", "*7788"]:
        yield text, [0], client.list_ids("logs-*", {"query": {"query_string": {"query": text}}})
    body = {"query": {"query_string": {"query": "NOT 5031*"}}}
    client.require_success("POST", "/logs-*/_delete_by_query?refresh=true", body)
    yield "ids after deleting NOT 5031*", [0], client.list_ids("logs-shop", {})


run_checks(list_checks)
