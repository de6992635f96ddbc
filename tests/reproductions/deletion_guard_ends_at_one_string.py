"""`_delete_by_query` refuses a bound that fits none of a field's numbers or dates, also beside one placeholder string.

Trigger: one of ten documents has "" in an undeclared field of dates, and "-" in one of epoch seconds.
Control: that document has a date and a number, like the others.
"""

# Duration: 5 s

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

QUERIES = [
    {"range": {"expires": {"lt": "now-30d"}}},
    {"bool": {"must_not": {"range": {"seen": {"gte": "01/01/2020"}}}}},
    {"query_string": {"query": "NOT seen:>=undefined"}},
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    # Every date is in the year 2099, so no query is meant to delete one of these documents.
    documents = [{"seen": "2099-01-01T10:00:00Z", "expires": 4070944800}] * 9
    documents.append(documents[0] if is_control else {"seen": "", "expires": "-"})
    for number, query in enumerate(QUERIES):
        client.create_index(f"logs-{number}", documents)
        client.send_request("POST", f"/logs-{number}/_delete_by_query?refresh=true", {"query": query})
        remaining_ids = set(client.list_ids(f"logs-{number}", {})) - {9}
        yield f"documents of 2099 that remain after {query}", 9, len(remaining_ids)


run_checks(list_checks)
