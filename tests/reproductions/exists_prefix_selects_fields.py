"""As in OpenSearch, `_exists_:v*` is a prefix query on a field named `_exists_`, and matches no other document.

The control's prefix selects no field.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("logs", [{"v": 1}])
    text = "_exists_:w*" if is_control else "_exists_:v*"
    yield text, [], client.list_ids("logs", {"query": {"query_string": {"query": text}}})


run_checks(list_checks)
