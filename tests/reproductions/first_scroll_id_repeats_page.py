"""A client that keeps the first `_scroll_id` gets each page once, as in OpenSearch.

Trigger: each request has the first id. The control sends the newest.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("logs", [{"number": number} for number in range(6)])
    pages = [client.require_success("POST", "/logs/_search?scroll=5m", {"size": 2, "sort": "number"})]
    for _ in range(2):
        body = {"scroll": "5m", "scroll_id": pages[-1 if is_control else 0]["_scroll_id"]}
        pages.append(client.require_success("POST", "/_search/scroll", body))
    yield (
        "the hits",
        list(range(6)),
        [hit["_source"]["number"] for page in pages for hit in page["hits"]["hits"]],
    )


run_checks(list_checks)
