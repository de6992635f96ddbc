"""The value of a query on `_index` may be an alias or a pattern, as in Elasticsearch.

Trigger: `{"term": {"_index": ALIAS}}`, or `{"terms": {"_index": ["logs-a*"]}}`, also under `must_not` in
`_delete_by_query`.

The control names the concrete index.
"""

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
