"""A sort by a mixed boolean field returns the hits with quoted booleans.

Trigger: a dynamic template maps strings to `keyword` with `ignore_above`, as the ECS templates do. One
index has quoted booleans in `failed` and another has plain ones. The sort is descending.

The control omits `ignore_above`.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    definition = {"type": "keyword"} | ({} if is_control else {"ignore_above": 1024})
    mappings = {"dynamic_templates": [{"strings": {"match_mapping_type": "string", "mapping": definition}}]}
    client.create_index("logs-a", [{"failed": "false"}] * 997 + [{"failed": "true"}] * 3, mappings=mappings)
    client.create_index("logs-b", [{"failed": False}], mappings=mappings)
    body = {"size": 3, "sort": [{"failed": "desc"}]}
    yield "descending first page", [997, 998, 999], client.list_ids("logs-*", body)


run_checks(list_checks)
