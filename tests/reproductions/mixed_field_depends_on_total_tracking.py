"""The hits of a search do not depend on `track_total_hits`, and a deletion takes only those hits.

Trigger: `version` holds a number in one index and strings in another. The query compiles to no match in the first
index, because its mapping disables the object that the query filters on.
Control: the first index has no mapping, and no document with that object.
"""

# Duration: 5 s

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

QUERY = {"bool": {"filter": [{"term": {"labels.app": "cart"}}, {"term": {"version": "1.1"}}]}}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    properties = {} if is_control else {"labels": {"type": "object", "enabled": False}}
    client.create_index("logs-a", [{"version": 5}], properties)
    versions = ["1.1", "1.10", "1.10", "1.10"]
    client.create_index("logs-b", [{"labels": {"app": "cart"}, "version": version} for version in versions])
    found_ids = sorted(client.list_ids("logs-*", {"query": QUERY}))
    untracked_ids = sorted(client.list_ids("logs-*", {"query": QUERY, "track_total_hits": False}))
    yield "hits with track_total_hits=false", found_ids, untracked_ids
    client.require_success("POST", "/logs-*/_delete_by_query?refresh=true", {"query": QUERY})
    deleted_ids = sorted(set(range(len(versions))) - set(client.list_ids("logs-b", {})))
    yield "deleted documents", found_ids, deleted_ids


run_checks(list_checks)
