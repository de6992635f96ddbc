"""`search_after` reads the sort value of a date in the sort's `format`.

Trigger: a sort with `format` on an undeclared date field (any format that is not ISO 8601), or with
`epoch_millis` on a `date_nanos` field.

The control uses the format `strict_date_optional_time`.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks, summarize_ids


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [{"created": f"2026-01-02T03:04:{second:02}.123Z"} for second in range(20)]
    client.create_index("undeclared", documents)
    client.create_index("nanos", documents, {"created": {"type": "date_nanos"}})
    cases = [
        ("undeclared", "epoch_millis"),
        ("undeclared", "dd.MM.yyyy HH:mm:ss.SSS"),
        ("nanos", "epoch_millis"),
    ]
    for index_name, date_format in cases:
        date_format = "strict_date_optional_time" if is_control else date_format
        for order in ("asc", "desc"):
            sort = [{"created": {"order": order, "format": date_format}}, "_doc"]
            ids = client.list_paged_ids(index_name, sort, page_size=5)
            yield f"{index_name}, {date_format}, {order}", "20 hits, 20 distinct", summarize_ids(ids)


run_checks(list_checks)
