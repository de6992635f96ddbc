"""`search_after` returns every existing hit once if an index is created between two pages.

Trigger: the new index, which is empty, matches the pattern and declares `@timestamp` as `date_nanos`.

`--control` declares it as `date`.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, read_hit_ids, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [{"@timestamp": f"2026-01-02T03:04:0{number}Z"} for number in range(6)]
    for order in ["desc", "asc"]:
        client.create_index(f"{order}-1", documents, {"@timestamp": {"type": "date"}})
        body = {"size": 2, "sort": [{"@timestamp": order}]}
        first_page = client.require_success("POST", f"/{order}-*/_search", body)
        properties = {"@timestamp": {"type": "date" if is_control else "date_nanos"}}
        client.require_success("PUT", f"/{order}-2", {"mappings": {"properties": properties}})
        body |= {"size": 10, "search_after": first_page["hits"]["hits"][-1]["sort"]}
        ids = read_hit_ids(first_page) + client.list_ids(f"{order}-*", body)
        yield order, sorted(range(6), reverse=order == "desc"), ids


run_checks(list_checks)
