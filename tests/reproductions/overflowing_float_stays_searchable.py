"""A number beyond the range of a 32-bit float is absent from a `float` or `half_float` field.

The control sends a string that is no number.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    for field_type in ["float", "half_float"]:
        properties = {"load": {"type": field_type, "ignore_malformed": True}}
        client.create_index(field_type, [{"load": "high" if is_control else 1e39}], properties)
        yield field_type, [], client.list_ids(field_type, {"query": {"exists": {"field": "load"}}})


run_checks(list_checks)
