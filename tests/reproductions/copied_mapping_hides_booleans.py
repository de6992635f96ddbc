"""An index that is created from another's `_mapping` finds the same documents.

Trigger: a field holds numbers and booleans. It is listed as `long`, since no type has both. The control has only booleans.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [
        {"cached": True, "quoted": "true"},
        dict.fromkeys(["cached", "quoted"], "false" if is_control else 0),
    ]
    client.create_index("logs", documents)
    mappings = client.require_success("GET", "/logs/_mapping")["logs"]["mappings"]
    client.create_index("copy", documents, mappings=mappings)
    for index in ("logs", "copy"):
        for field in ("cached", "quoted"):
            yield f"{field} in {index}", [0], client.list_ids(index, {"query": {"term": {field: True}}})
    yield "the copy's mapping", mappings, client.require_success("GET", "/copy/_mapping")["copy"]["mappings"]


run_checks(list_checks)
