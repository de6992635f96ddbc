"""Paging by `@timestamp` returns each hit once if only some indexes declare it as `date_nanos`.

Trigger: `logs-*` covers an index whose `@timestamp` is `date_nanos` and one where it is undeclared or
`date`. The client sorts by `@timestamp` and `_doc`, and passes each page's last sort values to
`search_after` unchanged.

The control declares `date_nanos` in both indexes.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks, summarize_ids


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    nanosecond_mapping = {"@timestamp": {"type": "date_nanos"}}
    for parity, (index_name, properties) in enumerate(
        [("logs-a", nanosecond_mapping), ("logs-b", nanosecond_mapping if is_control else None)]
    ):
        documents = [{"@timestamp": f"2026-01-02T03:04:{2 * step + parity:02}Z"} for step in range(25)]
        client.create_index(index_name, documents, properties)
    for order in ("desc", "asc"):
        ids = client.list_paged_ids("logs-*", [{"@timestamp": order}, "_doc"], page_size=10)
        yield f"order {order}", "50 hits, 50 distinct", summarize_ids(ids)


run_checks(list_checks)
