"""A dynamic template from `double` to `float` does not round the integers of a field.

Trigger: a later template with a multi-field selects the path, and one value with a fraction follows the integers.
The field is then declared as `float`, so `_delete_by_query` for one second deletes the documents of other seconds.
The control's later template has no multi-field. The expected values are those of OpenSearch.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

FIRST_SECOND = 1_767_225_600


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    multi_fields = {} if is_control else {"fields": {"keyword": {"type": "keyword"}}}
    templates = [
        {"floats": {"match_mapping_type": "double", "mapping": {"type": "float"}}},
        {"integers": {"match_mapping_type": "long", "mapping": {"type": "long"}}},
        {"labels": {"path_match": "labels.*", "mapping": {"type": "text", **multi_fields}}},
    ]
    values = [*range(FIRST_SECOND, FIRST_SECOND + 60, 10), FIRST_SECOND + 4_000.5]
    documents = [{"labels": {"started": value}} for value in values]
    client.create_index("jobs", documents, mappings={"dynamic_templates": templates})
    body = {"query": {"term": {"labels.started": FIRST_SECOND + 10}}}
    yield "ids of one second", [1], sorted(client.list_ids("jobs", body))
    yield "deleted documents", 1, client.require_success("POST", "/jobs/_delete_by_query", body)["deleted"]


run_checks(list_checks)
