"""The leaves of a `flattened` field are keywords, whichever dynamic templates the index has (Q1, C8).

Trigger: the field is declared after a dynamic template, by `PUT /_mapping` or by a later component template.
Cause: `merge_rules` (dunlin-core/src/path_rules.rs) appends the field's rule, and `find_template_index` takes the first.
The control declares both in one mapping.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

TEMPLATES = [
    {"ids": {"match": "*_id", "mapping": {"type": "long", "ignore_malformed": False}}},
    {"strings": {"match_mapping_type": "string", "mapping": {"type": "text"}}},
]
FLATTENED_MAPPING = {"properties": {"labels": {"type": "flattened"}}}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    first_mapping = {"dynamic_templates": TEMPLATES, **(FLATTENED_MAPPING if is_control else {})}
    client.require_success("PUT", "/updated", {"mappings": first_mapping})
    client.require_success("PUT", "/updated/_mapping", FLATTENED_MAPPING)
    for name, mapping in [("first", first_mapping), ("second", FLATTENED_MAPPING)]:
        client.require_success("PUT", f"/_component_template/{name}", {"template": {"mappings": mapping}})
    template = {"index_patterns": ["composed"], "composed_of": ["first", "second"]}
    client.require_success("PUT", "/_index_template/composed", template)
    for index in ["updated", "composed"]:
        client.write_documents(index, [{"labels": {"app": "web"}}, {"labels": {"app": "web-canary"}}])
        for expected_id, app in enumerate(["web", "web-canary"]):
            query = {"query": {"term": {"labels.app": app}}}
            yield f"{index}: term {app}", [expected_id], client.list_ids(index, query)
        query = {"query": {"term": {"labels.app": "web"}}}
        result = client.send_request("POST", f"/{index}/_delete_by_query", query).body
        yield f"{index}: documents deleted by term web", 1, result.get("deleted")
        response = client.send_request("POST", f"/{index}/_doc", {"labels": {"trace_id": "abc"}})
        yield f"{index}: a string at labels.trace_id", 201, response.status


run_checks(list_checks)
