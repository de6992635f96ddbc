"""A highlight of `*` includes the `.keyword` of an undeclared field whose whole value matches.

The control declares the multi-field. The expected values are those of OpenSearch 3.5.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

MAPPINGS = {"properties": {"level": {"type": "text", "fields": {"keyword": {"type": "keyword"}}}}}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("levels", [{"level": "error"}], mappings=MAPPINGS if is_control else {})
    body = {"query": {"query_string": {"query": "error"}}, "highlight": {"fields": {"*": {}}}}
    [hit] = client.require_success("POST", "/levels/_search", body)["hits"]["hits"]
    yield "the highlighted fields", ["level", "level.keyword"], sorted(hit["highlight"])


run_checks(list_checks)
