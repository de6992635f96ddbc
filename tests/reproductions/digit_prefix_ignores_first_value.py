"""A pattern of digits without a field skips a field whose first value was a plain number.

Trigger: a later value is a quoted number, or a quoted boolean among plain ones. The control does not quote it.
The expected values are those of OpenSearch.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("codes", [{"status": 200}, {"status": 502 if is_control else "502"}])
    yield "ids of 5*", [], client.list_ids("codes", {"query": {"simple_query_string": {"query": "5*"}}})
    client.create_index("flags", [{"cached": True}, {"cached": False if is_control else "false"}])
    query = {"simple_query_string": {"query": "false*"}}
    yield "ids of false*", [], client.list_ids("flags", {"query": query})


run_checks(list_checks)
