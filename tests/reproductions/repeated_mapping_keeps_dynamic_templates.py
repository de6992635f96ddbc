"""The `dynamic_templates` of a mapping update replace the index's list (docs/search.md).

Trigger: the index already has the update's body, merged with another list. Releases up to 0.3.0 merged every update.
Control: the body differs by its `_meta`.
"""

from collections.abc import Iterator
from typing import Any

from local_cluster import encode_bulk
from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    keywords = {"dynamic_templates": [{"causes": {"match": "cause", "mapping": {"type": "keyword"}}}]}
    client.require_success("PUT", "/_template/base", {"index_patterns": ["app"], "mappings": keywords})
    mapping: dict[str, Any] = {"dynamic_templates": []}
    client.require_success("PUT", "/app", {"mappings": mapping})
    client.require_success(
        "PUT", "/app/_mapping", mapping | ({"_meta": {"revision": 2}} if is_control else {})
    )
    client.require_success(
        "POST", "/app/_bulk?refresh=true", encode_bulk([{"create": {}}, {"cause": "disk full"}])
    )
    result = client.require_success("POST", "/app/_count", {"query": {"match": {"cause": "disk"}}})
    yield "matches of cause:disk", 1, result["count"]


run_checks(list_checks)
