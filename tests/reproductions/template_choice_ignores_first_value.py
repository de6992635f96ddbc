"""A field keeps the dynamic template that its first value chose.

Trigger: a template for `double` precedes one to `keyword`, and the field's only number with a fraction is deleted.
The control deletes another document. The expected values are those of OpenSearch.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

TEMPLATES = [
    {"floats": {"match_mapping_type": "double", "mapping": {"type": "float"}}},
    {"labels": {"path_match": "labels.*", "mapping": {"type": "keyword"}}},
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [{"labels": {"ratio": ratio}} for ratio in (0.5, 2, 10)]
    client.create_index("logs", documents, mappings={"dynamic_templates": TEMPLATES})
    client.require_success("DELETE", f"/logs/_doc/{1 if is_control else 0}?refresh=true")
    yield "ids above 5", [2], client.list_ids("logs", {"query": {"range": {"labels.ratio": {"gt": 5}}}})


run_checks(list_checks)
