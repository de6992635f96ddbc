"""A sort by a keyword returns every hit in order, also in a scroll and with `search_after`.

Trigger: the field holds unquoted numbers with a trailing zero, such as `20.50`.

The control quotes the same values.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

VALUES = ["9.99", "20.50", "1.10", "1.9"]
DOCUMENT_COUNT = 1000


def count_scrolled_hits(client: SearchClient, field: str) -> int:
    page, hit_count = (
        client.require_success("POST", "/logs/_search?scroll=1m", {"size": 100, "sort": field}),
        0,
    )
    while page["hits"]["hits"]:
        hit_count += len(page["hits"]["hits"])
        page = client.require_success(
            "POST", "/_search/scroll", {"scroll": "1m", "scroll_id": page["_scroll_id"]}
        )
    return hit_count


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    literals = [f'"{value}"' if is_control else value for value in VALUES] * (DOCUMENT_COUNT // len(VALUES))
    documents = [f'{{"declared":{literal},"undeclared":{literal}}}' for literal in literals]
    client.create_index("logs", documents, {"declared": {"type": "keyword"}})
    for field in ("declared", "undeclared.keyword"):
        yield f"hits of a scroll sorted by {field}", DOCUMENT_COUNT, count_scrolled_hits(client, field)
        paged_ids = client.list_paged_ids("logs", [field, "_doc"], 100)
        yield f"hits of search_after on {field}", DOCUMENT_COUNT, len(paged_ids)


run_checks(list_checks)
