"""Unquoted numbers and booleans in a declared `text` field are not searched as words.

Trigger: a document has `"message": 404` or `"args": ["retry", 404]` in a field declared as `text`.
Elasticsearch indexes the word `404`. Dunlin finds it only if the whole query text is that number, so a
`match` of several words, `prefix` and `wildcard` miss it. `docs/search.md` lists this only for undeclared
fields.

Cause: for `FieldClass::Text`, `compile_predicate` (dunlin-query/src/plan/predicate.rs) runs `compile_text`
on string columns only, and `compile_scalars` parses the whole literal instead of each token.

The control quotes the numbers.
"""

# Expected failure: always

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
