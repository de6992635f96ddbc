"""`fields` and `_field_caps` show an undeclared field with the type that searches give it.

Triggers: a quoted number among plain ones, and a date in a dynamic template's format. The control declares the fields.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

DAY_MAPPING = {"type": "date", "format": "yyyy-MM-dd||dd.MM.yyyy"}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    mappings = {
        "dynamic_templates": [{"dates": {"match_mapping_type": "date", "mapping": DAY_MAPPING}}],
        "properties": {"size": {"type": "long"}, "day": DAY_MAPPING} if is_control else {},
    }
    documents = [{"size": 5, "day": "2026-01-02"}, {"size": "40", "day": "03.01.2026"}]
    client.create_index("logs", documents, mappings=mappings)
    result = client.require_success("POST", "/logs/_search?q=_id:1", {"fields": ["size"]})
    yield "`fields` of a quoted number", [40], result["hits"]["hits"][0]["fields"]["size"]
    fields = client.require_success("GET", "/logs/_field_caps?fields=day")["fields"]
    yield "the type of day", ["date"], list(fields["day"])


run_checks(list_checks)
