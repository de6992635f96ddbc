"""A word in one index does not make a date in a query match other days in another index.

Trigger: `logs-jobs` has only dates in `due`, and `logs-notes` has one word there.
The control renames the field in `logs-notes`. The expected values are those of OpenSearch.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [{"due": "2026-07-09", "message": "ok"}, {"due": "2026-02-01", "message": "error"}]
    client.create_index("logs-jobs", documents)
    client.create_index("logs-notes", [{"note" if is_control else "due": "tomorrow"}])
    options = {"type": "cross_fields", "operator": "and", "fields": ["due", "message"], "lenient": True}
    queries = {
        "query_string": {"query": "2026-01-02 failure"},
        "multi_match": {"query": "2026-01-02 error", **options},
    }
    for target in ("logs-jobs", "logs-*"):
        for kind, query in queries.items():
            yield f"ids of {kind} in {target}", [], client.list_ids(target, {"query": {kind: query}})
    client.write_documents("logs-tasks", [{"due": "never"}, {"due": "2026-01-02"}], first_id=2)
    body = {"query": {"query_string": queries["query_string"]}}
    yield "ids with that date beside a word", [3], client.list_ids("logs-*", body)


run_checks(list_checks)
