"""`collapse` keeps one hit for the documents without a value, and its pages equal one large page.

Trigger: the sort has `missing`, and only one of two indexes declares the field as a keyword.

With --control both indexes declare a keyword.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

BODY = {"collapse": {"field": "status"}, "sort": {"status": {"missing": "300"}}}
MAX_PAGE_COUNT = 12


def list_sort_values(client: SearchClient, **options: Any) -> list[Any]:
    return [
        hit["sort"]
        for hit in client.require_success("POST", "/logs-*/_search", BODY | options)["hits"]["hits"]
    ]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    properties = {"status": {"type": "keyword"}}
    client.create_index("logs-a", [{"status": 200}, {"status": "404"}, {}], properties if is_control else {})
    client.create_index("logs-b", [{"status": "200"}, {"status": "503"}, {}], properties)
    values = list_sort_values(client, size=1)
    while len(values) < MAX_PAGE_COUNT and (
        page := list_sort_values(client, size=1, search_after=values[-1])
    ):
        values += page
    yield "sort values of all pages", list_sort_values(client), values


run_checks(list_checks)
