"""A search without a field ignores the `analyzer` of a default field, and a deletion refuses it.

Trigger: in one index, a dynamic template gives a default field that option, or the field has a boost. The control declares
the field, without a boost.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

FIELD = {"type": "text", "analyzer": "english"}
DECLARATION = {"properties": {"fields.note": FIELD}}
RULE = {"path_match": "fields.*", "mapping": FIELD}
TEMPLATE = {"dynamic_templates": [{"notes": RULE}]}
STRING_TEMPLATE = {"dynamic_templates": [{"notes": RULE | {"match_mapping_type": "string"}}]}
# The default field and the mapping.
CASES: list[tuple[str, dict[str, Any]]] = [
    ("fields.*", STRING_TEMPLATE),
    ("fields.note", STRING_TEMPLATE),
    ("fields.note^2", TEMPLATE),
    ("fields.note^2", DECLARATION),
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [{"message": "slow"}, {"fields": {"note": "slow query"}}, {"other": "slow"}]
    for case_index, (field, mapping) in enumerate(CASES):
        if is_control:
            field, mapping = field.removesuffix("^2"), DECLARATION
        index = f"logs-{case_index}"
        definition = {"settings": {"query.default_field": ["message", field]}, "mappings": mapping}
        client.require_success("PUT", f"/{index}", definition)
        client.write_documents(index, list(documents))
        body = {"query": {"query_string": {"query": "slow"}}, "sort": "_doc"}
        total = client.run_search(index, body, lambda result: result["hits"]["total"]["value"])
        yield f"a search of {index}", 2, total
        response = client.send_request("POST", f"/{index}/_delete_by_query?q=NOT+query")
        yield f"a deletion in {index}", 400, response.status


run_checks(list_checks)
