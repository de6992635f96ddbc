"""A value that does not fit its field's inferred type exists, matches text, has a bucket and widens no deletion.

Trigger: a word and a boolean follow a number, with and without dynamic templates. The control has no templates.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

KEYWORDS = {"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}
INTEGERS = {"sizes": {"match": "size", "mapping": {"type": "long"}}}
EXPECTED_IDS = {"size:*": [0, 1, 2, 3], 'size:"disk full"': [2], "disk*": [2], "size:>6": [1]}


def list_paged_keys(client: SearchClient, index: str) -> list[Any]:
    composite: dict[str, Any] = {"size": 1, "sources": [{"size": {"terms": {"field": "size"}}}]}
    keys: list[Any] = []
    for _ in range(5):
        result = client.require_success(
            "POST", f"/{index}/_search", {"aggs": {"keys": {"composite": composite}}}
        )
        keys += [bucket["key"]["size"] for bucket in result["aggregations"]["keys"]["buckets"]]
        composite["after"] = result["aggregations"]["keys"].get("after_key")
    return keys


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    for template_count in range(1 if is_control else 3):
        index, mappings = (
            f"logs-{template_count}",
            {"dynamic_templates": [KEYWORDS, INTEGERS][:template_count]},
        )
        client.create_index(
            index, [{"size": size} for size in (5, "7", "disk full", True)], mappings=mappings
        )
        for text, expected_ids in EXPECTED_IDS.items():
            body = {"query": {"query_string": {"query": text}}, "sort": "_doc"}
            yield f"{index}: {text}", expected_ids, client.list_ids(index, body)
        yield f"{index}: keys", [True, 5, 7, "disk full"], list_paged_keys(client, index)
        for text in ["NOT size:*", "size:>6"]:
            deletion = {"query": {"query_string": {"query": text}}}
            client.require_success("POST", f"/{index}/_delete_by_query?refresh=true", deletion)
        yield f"{index}: remaining ids", [0, 2, 3], client.list_ids(index, {"sort": "_doc"})

    # As milliseconds, both numbers are in 1970.
    for index, text in [("before", "seen:<2025-01-01"), ("negated", r"NOT se\*:>2025-01-01")]:
        client.create_index(index, [{"seen": value} for value in ("2020-01-02", "1799000000", "20270105")])
        deletion = {"query": {"query_string": {"query": text}}}
        client.require_success("POST", f"/{index}/_delete_by_query?refresh=true", deletion)
        yield f"ids after a deletion by {text}", [1, 2], client.list_ids(index, {"sort": "_doc"})


run_checks(list_checks)
