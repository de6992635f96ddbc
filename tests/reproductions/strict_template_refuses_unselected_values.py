"""A strict dynamic template refuses only values that it selects (docs/search.md, `ignore_malformed: false`).

Trigger: the template has a `match_mapping_type`, or follows a template for one JSON type. A document has a value that
it does not select.
Cause: `find_template_check` (dunlin-dsl/src/mapping/strict_fields.rs) decides by the path alone.
The control omits `ignore_malformed: false`, which is the default in Elasticsearch.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

# Each case has the (`match_mapping_type`, field type) of its templates for `data.*`, and the value of `data`.
CASES = [
    ([("double", "half_float")], {"latency": 1.5, "unit": "ms"}),
    ([("long", "date")], {"start": 1_800_000_000_000, "stage": "checkout"}),
    ([("long", "long"), ("*", "ip")], {"address": "10.0.0.1", "port": 80}),
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    options = {} if is_control else {"ignore_malformed": False}
    for number, (type_pairs, value) in enumerate(CASES):
        templates = []
        for json_type, field_type in type_pairs:
            mapping = {"type": field_type, **options}
            templates.append(
                {field_type: {"path_match": "data.*", "match_mapping_type": json_type, "mapping": mapping}}
            )
        client.require_success("PUT", f"/logs-{number}", {"mappings": {"dynamic_templates": templates}})
        response = client.send_request("POST", f"/logs-{number}/_doc", {"data": value})
        yield f"{value} under {type_pairs}", 201, response.status


run_checks(list_checks)
