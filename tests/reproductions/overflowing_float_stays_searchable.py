"""A number beyond the range of a 32-bit float is absent from a declared `float` or `half_float`, and widens no deletion.

It keeps its value if a dynamic template infers the type. The control sends null.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    overflows = [None] * 3 if is_control else [1e39, -1e39, "1e39"]
    for index in ["float", "half_float", "float-dynamic", "float-unquoted"]:
        field_type, _, variant = index.partition("-")
        documents = [{"load": value} for value in [*overflows, 0.1, [2, overflows[0]], 4]]
        if variant == "unquoted":
            documents[2] = documents[0]
        field = {"type": field_type, "ignore_malformed": True}
        if variant:
            template = {"match": "l*", "match_mapping_type": "double", "mapping": field}
            client.create_index(index, documents, mappings={"dynamic_templates": [{"floats": template}]})
        else:
            client.create_index(index, documents, {"load": field})
        is_kept = bool(variant) and not is_control
        for query, declared_ids, inferred_ids in [
            ({"exists": {"field": "load"}}, [3, 4, 5], [0, 1, 2, 3, 4, 5]),
            ({"range": {"load": {"gt": 3}}}, [5], [0, 2, 4, 5]),
            ({"range": {"load": {"lt": 1e39}}}, [3, 4, 5], [1, 3, 4, 5]),
            ({"query_string": {"query": ">3", "fields": ["lo*"]}}, [5], [0, 2, 4, 5]),
        ]:
            expected = inferred_ids if is_kept else declared_ids
            yield f"{index}: {query}", expected, client.list_ids(index, {"query": query, "sort": "_doc"})
        for order, expected in [
            ("asc", [1, 3, 4, 5, 0, 2] if is_kept else [3, 4, 5, 0, 1, 2]),
            ("desc", [0, 2, 4, 5, 3, 1] if is_kept else [5, 4, 3, 0, 1, 2]),
        ]:
            ids = client.list_paged_ids(index, [{"load": order}, "_doc"], 1)
            yield f"{index}: {order}", [f"{index}/{number}" for number in expected], ids
        aggregations = {name: {name: {"field": "load"}} for name in ["max", "value_count", "terms"]}
        body = {"aggs": aggregations, "fields": ["load"], "sort": "_doc", "size": 3}
        result = client.require_success("POST", f"/{index}/_search", body)
        yield f"{index}: fields", [None] * 3, [hit.get("fields") for hit in result["hits"]["hits"]]
        yield f"{index}: max", 1e39 if is_kept else 4, result["aggregations"]["max"]["value"]
        yield f"{index}: value_count", 7 if is_kept else 3, result["aggregations"]["value_count"]["value"]
        yield f"{index}: terms", 5 if is_kept else 3, len(result["aggregations"]["terms"]["buckets"])
        deletions = [
            ("load:0.1", 1),
            ("load:>3", 4 if is_kept else 1),
            ("NOT load:>1", 4 if is_control else 2),
            ("NOT lo\\*:>1", 4 if is_control else 2),
            ("NOT load:1e39", 6 if is_control else 3),
            ("NOT _exists_:load", 3 if is_control else 0),
        ]
        for text, deleted_count in deletions:
            client.write_documents(index, documents)
            body = {"query": {"query_string": {"query": text}}}
            result = client.require_success("POST", f"/{index}/_delete_by_query", body)
            yield f"{index}: a deletion by {text}", deleted_count, result["deleted"]


run_checks(list_checks)
