"""A field whose first value is a quoted number has the multi-fields of a dynamic template for strings.

Trigger: a later value is a plain number, so a range on a field pattern skips the field's text. The control quotes it too.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

TEXT_MAPPING = {"type": "text", "fields": {"keyword": {"type": "keyword"}}}
MAPPINGS = {"dynamic_templates": [{"strings": {"match_mapping_type": "string", "mapping": TEXT_MAPPING}}]}
QUERY = {"query_string": {"query": r"labels.\*:<4"}}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    values = ["200", "31", "5" if is_control else 5, "7"]
    client.create_index("logs", [{"labels": {"code": value}} for value in values], mappings=MAPPINGS)
    yield "ids in the range", [0, 1], sorted(client.list_ids("logs", {"query": QUERY}))


run_checks(list_checks)
