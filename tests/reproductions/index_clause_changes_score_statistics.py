"""BM25 statistics cover all searched indexes, also for a `should` clause that is limited to one of them.

Trigger: each `should` clause has a clause on `_index` as its first `filter`.
Control: a `match_all` precedes the clause on `_index`, which changes nothing in the query's meaning.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("app", [{"message": "error"}])
    client.create_index("system", [{"message": "disk"}] * 2 + [{"message": "error"}] * 20)

    def list_scores(leading_filters: list[Any]) -> Any:
        clauses = [
            {
                "bool": {
                    "filter": [*leading_filters, {"term": {"_index": name}}],
                    "must": {"match": {"message": word}},
                }
            }
            for name, word in [("app", "error"), ("system", "disk")]
        ]
        return client.run_search(
            "app,system",
            {"query": {"bool": {"should": clauses}}},
            lambda body: [(hit["_index"], round(hit["_score"], 3)) for hit in body["hits"]["hits"]],
        )

    match_all = [{"match_all": {}}]
    yield "order and scores", list_scores(match_all), list_scores(match_all if is_control else [])


run_checks(list_checks)
