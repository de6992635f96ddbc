"""`_field_caps` lists the type by which a field is searched (Q28).

Triggers: a dynamic template makes `@timestamp` a `date_nanos`, and a field that a copied mapping marks with
`dunlin_mixed_with` holds only words. The control declares the first field and omits the second from the mapping.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    nanoseconds = {"type": "date_nanos"}
    copied_field = {"type": "long", "meta": {"dunlin_mixed_with": "boolean"}}
    mappings = {
        "dynamic_templates": [{"dates": {"match_mapping_type": "date", "mapping": nanoseconds}}],
        "properties": {"@timestamp": nanoseconds} if is_control else {"cached": copied_field},
    }
    client.create_index("logs", [{"@timestamp": "2026-01-02T00:00:00Z", "cached": "miss"}], mappings=mappings)
    hit = client.require_success("POST", "/logs/_search?q=cached:miss&sort=@timestamp")["hits"]["hits"][0]
    yield "the sort value", [1_767_312_000 * 10**9], hit["sort"]
    fields = client.require_success("GET", "/logs/_field_caps?fields=*")["fields"]
    for name, expected in [("@timestamp", "date_nanos"), ("cached", "text")]:
        yield f"the type of {name}", [expected], list(fields[name])
    properties = client.require_success("GET", "/logs/_mapping")["logs"]["mappings"]["properties"]
    yield "the mapping's types", ["date_nanos", "text"], [field["type"] for field in properties.values()]
    timestamp = "2026-01-02T00:00:00.123456789Z"
    client.write_documents("logs", [{"@timestamp": timestamp}])
    hit = client.require_success("POST", "/logs/_search", {"fields": ["@timestamp"]})["hits"]["hits"][0]
    yield "`fields` of @timestamp", [timestamp], hit["fields"]["@timestamp"]


run_checks(list_checks)
