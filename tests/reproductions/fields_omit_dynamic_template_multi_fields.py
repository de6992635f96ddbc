"""`fields`, `docvalue_fields` and `collapse` return the values of a dynamic template's multi-field.

Trigger: a dynamic template gives strings the multi-field `raw`.

The control declares the same multi-field in `properties`.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

DEFINITION = {"type": "text", "fields": {"raw": {"type": "keyword"}}}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    templates = [{"strings": {"match_mapping_type": "string", "mapping": DEFINITION}}]
    mappings = {"properties": {"host": DEFINITION}} if is_control else {"dynamic_templates": templates}
    client.create_index("logs", [{"host": "web-1"}], mappings=mappings)
    for body in [
        {"fields": ["host.raw"]},
        {"docvalue_fields": ["host.raw"]},
        {"collapse": {"field": "host.raw"}},
    ]:
        actual = client.run_search("logs", body, lambda result: result["hits"]["hits"][0].get("fields"))
        yield str(body), {"host.raw": ["web-1"]}, actual


run_checks(list_checks)
