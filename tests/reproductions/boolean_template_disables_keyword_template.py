"""A template for every value makes numbers keywords, although an earlier one selects only booleans or dates.

Trigger: `dynamic_templates` has a template for `boolean` or `date`, and then one that makes every field a keyword.
Elasticsearch gives a number to the second.
Control: the first template is left out.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    for type_name in ("boolean", "date"):
        templates = [
            {"typed": {"match_mapping_type": type_name, "mapping": {"type": type_name}}},
            {"others": {"match": "*", "mapping": {"type": "keyword"}}},
        ]
        mappings = {"dynamic_templates": templates[is_control:]}
        client.create_index(type_name, [{"code": code} for code in (9, 10, 100)], mappings=mappings)
        yield f"{type_name}: sort", [1, 2, 0], client.list_ids(type_name, {"sort": "code"})
        body = {"query": {"range": {"code": {"lt": "50"}}}, "sort": "_doc"}
        yield f"{type_name}: range", [1, 2], client.list_ids(type_name, body)
        keys = client.run_search(
            type_name,
            {"aggs": {"codes": {"terms": {"field": "code"}}}},
            lambda body: [bucket["key"] for bucket in body["aggregations"]["codes"]["buckets"]],
        )
        yield f"{type_name}: terms", ["10", "100", "9"], keys


run_checks(list_checks)
