"""A field alias reads its target as the target is declared now.

Trigger: a mapping update changes the `ignore_above` of a keyword that has an alias.
Control: the update repeats the alias.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    alias = {"path_alias": {"type": "alias", "path": "url"}}
    client.create_index("logs", [{"url": "/"}], {"url": {"type": "keyword", "ignore_above": 3}, **alias})
    properties = {"url": {"type": "keyword", "ignore_above": 30}, **(alias if is_control else {})}
    client.require_success("PUT", "/logs/_mapping", {"properties": properties})
    client.write_documents("logs", [{"url": "/checkout"}], first_id=1)
    for field in ("url", "path_alias"):
        yield field, [1], client.list_ids("logs", {"query": {"term": {field: "/checkout"}}})


run_checks(list_checks)
