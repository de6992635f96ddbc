"""A query on `_index` matches no alias name, and `terms` and `match` on it match no pattern.

Trigger: `{"term": {"_index": ALIAS}}`, or `{"terms": {"_index": ["logs-a*"]}}`. They match nothing, so
under `must_not` they exclude nothing, also in `_delete_by_query`. Elasticsearch resolves the value as an
index expression.

Cause: `Compiler::select_fields` (dunlin-query/src/plan/query.rs) treats only `Predicate::Term` with `*` as
a pattern, and `Source::IndexName` knows only the concrete name.

The control names the concrete index.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def read_index_names(body: Any) -> list[Any]:
    return sorted(hit["_index"] for hit in body["hits"]["hits"])


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("logs-audit", [{"message": "login"}])
    client.create_index("logs-web", [{"message": "request"}])
    client.require_success("PUT", "/logs-audit/_alias/audit")
    alias, pattern = ("logs-audit", "logs-audit") if is_control else ("audit", "logs-a*")
    for query in [
        {"term": {"_index": alias}},
        {"terms": {"_index": [pattern]}},
        {"match": {"_index": pattern}},
    ]:
        yield str(query), ["logs-audit"], client.run_search("logs-*", {"query": query}, read_index_names)
    query = {"bool": {"must_not": {"terms": {"_index": [pattern]}}}}
    client.require_success("POST", "/logs-*/_delete_by_query?refresh=true", {"query": query})
    remaining = client.run_search("logs-*", {}, read_index_names)
    yield f"documents left by _delete_by_query of {query}", ["logs-audit"], remaining


run_checks(list_checks)
