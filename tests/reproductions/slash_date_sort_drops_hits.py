"""A sort by an undeclared `yyyy/MM/dd` date field returns every hit.

Trigger: an undeclared field holds dates such as `2026/01/02 03:04:05` (the format of Go's log package and
of nginx error logs). The client pages in descending order, or sorts in ascending order a row group that
also holds one value that is not a date, such as `-`.

The control writes the same dates with dashes.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks, summarize_ids


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    date = "2026-01-02" if is_control else "2026/01/02"

    def create_document(second: int, logged_second: int) -> dict[str, Any]:
        return {
            "@timestamp": f"2026-01-03T00:{second // 60:02}:{second % 60:02}Z",
            "logged": f"{date} 03:{logged_second // 60:02}:{logged_second % 60:02}",
        }

    client.create_index("paged", [create_document(second, second) for second in range(100)])
    ids = client.list_paged_ids("paged", [{"logged": "desc"}, "_doc"], page_size=10)
    yield "descending search_after", "100 hits, 100 distinct", summarize_ids(ids)

    # The three earliest `logged` values are in the last three rows.
    documents = [create_document(second, (second + 3) % 1000) for second in range(1000)]
    documents[500]["logged"] = "-"
    client.create_index("top", documents)
    yield (
        "ascending first page",
        [997, 998, 999],
        client.list_ids("top", {"size": 3, "sort": [{"logged": "asc"}]}),
    )


run_checks(list_checks)
