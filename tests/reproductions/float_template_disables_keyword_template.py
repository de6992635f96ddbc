"""A dynamic template without `match_mapping_type` makes strings and integers keywords (C9, Q1, W26).

Trigger: an earlier template selects only `double`. No document has a number with a fraction. The keywords are then read
as a mixed field or as dates, so `term` matches other values and `_delete_by_query` deletes them.
The control omits the template for `double`. The expected values are those of OpenSearch.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

FLOAT_TEMPLATE = {"floats": {"match_mapping_type": "double", "mapping": {"type": "float"}}}
KEYWORD_TEMPLATE = {"labels": {"path_match": "labels.*", "mapping": {"type": "keyword"}}}
# The first value of each list is the only one to delete.
CASES = [["1.1", "1.10", 2], ["2026-01-02", "2026-01-02T10:00:00Z"]]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    templates = [KEYWORD_TEMPLATE] if is_control else [FLOAT_TEMPLATE, KEYWORD_TEMPLATE]
    for number, values in enumerate(CASES):
        index, body = f"logs-{number}", {"query": {"term": {"labels.release": values[0]}}}
        documents = [{"labels": {"release": value}} for value in values]
        client.create_index(index, documents, mappings={"dynamic_templates": templates})
        yield f"ids of {values[0]} in {values}", [0], sorted(client.list_ids(index, body))
        result = client.require_success("POST", f"/{index}/_delete_by_query", body)
        yield f"documents deleted for {values[0]}", 1, result["deleted"]
    documents = [{"labels": {"port": 8080, "ratio": ratio}} for ratio in (0.5, 2, 10.5)]
    client.create_index("numbers", documents, mappings={"dynamic_templates": templates})
    body = {"query": {"prefix": {"labels.port": "80"}}, "sort": "labels.ratio", "fields": ["labels.port"]}
    hits = client.require_success("POST", "/numbers/_search", body)["hits"]["hits"]
    yield "the order by ratio", "021" if is_control else "012", "".join(hit["_id"] for hit in hits)
    yield "`fields` of an integer", [["8080"]] * 3, [hit["fields"]["labels.port"] for hit in hits]
    labels = {"path_match": "labels.*", "mapping": {"type": "keyword", "fields": {"text": {"type": "text"}}}}
    client.create_index(
        "multi", documents, mappings={"dynamic_templates": [FLOAT_TEMPLATE, {"labels": labels}]}
    )
    for text, expected in [(r"labels.r\*:<5", [0, 1]), ("labels.port.text:8080", [0, 1, 2])]:
        yield text, expected, sorted(client.list_ids("multi", {"query": {"query_string": {"query": text}}}))


run_checks(list_checks)
