"""Unquoted numbers and booleans in a declared `text` field are searched as words.

Trigger: a document has `"message": 404` or `"args": ["retry", 404]` in a field declared as `text`.
Elasticsearch indexes the word `404`.

The control quotes the numbers.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    code = "404" if is_control else 404
    client.create_index(
        "logs", [{"message": code}, {"message": ["retry", code]}], {"message": {"type": "text"}}
    )
    cases = [
        ({"match": {"message": "404 500"}}, [0, 1]),
        ({"match": {"message": {"query": "retry 404", "operator": "and"}}}, [1]),
        ({"prefix": {"message": "40"}}, [0, 1]),
    ]
    for query, expected in cases:
        yield str(query), expected, client.list_ids("logs", {"query": query, "sort": "_doc"})


run_checks(list_checks)
