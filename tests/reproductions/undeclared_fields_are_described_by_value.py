"""`fields` and `_field_caps` show an undeclared field with the type that searches give it.

Triggers: a quoted number among plain ones, and a date in a dynamic template's format. The control declares the fields.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

DAY_MAPPING = {"type": "date", "format": "yyyy-MM-dd||dd.MM.yyyy"}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    mappings = {
        "dynamic_templates": [{"dates": {"match_mapping_type": "date", "mapping": DAY_MAPPING}}],
        "properties": {"size": {"type": "long"}, "day": DAY_MAPPING} if is_control else {},
    }
    documents = [{"size": 5, "day": "2026-01-02"}, {"size": "40", "day": "03.01.2026"}]
    client.create_index("logs", documents, mappings=mappings)
    result = client.require_success("POST", "/logs/_search?q=_id:1", {"fields": ["size"]})
    yield "`fields` of a quoted number", [40], result["hits"]["hits"][0]["fields"]["size"]
    fields = client.require_success("GET", "/logs/_field_caps?fields=day")["fields"]
    yield "the type of day", ["date"], list(fields["day"])
    client.write_documents("logs", [{"size": "", "version": "1.10"}, {"version": 2}], first_id=2)
    client.require_success("DELETE", "/logs/_doc/3?refresh=true")
    options = {"fields": ["size", "version"], "sort": "_doc"}
    expected = [{"size": [5]}, {"size": [40]}, {"version": ["1.10"]}]
    for parameters in ("", "?scroll=1m", "?allow_partial_search_results=true&timeout=20s"):
        body = options | {"aggs": {"top": {"top_hits": options}}}
        result = client.require_success("POST", f"/log*/_search{parameters}", body)
        for name, parent in [("hits", result), ("top_hits", result["aggregations"]["top"])]:
            yield f"{name}{parameters}", expected, [hit["fields"] for hit in parent["hits"]["hits"]]
    client.create_index(
        "years", [{"@timestamp": "2020-01-01", "code": 7}, {"@timestamp": "2026-01-01", "code": "007"}]
    )
    body = {"query": {"range": {"@timestamp": {"gte": "2025-01-01"}}}, "docvalue_fields": ["code"]}
    hit = client.require_success("POST", "/years/_search", body)["hits"]["hits"][0]
    yield "a field without a number in the time range", [7], hit["fields"]["code"]


run_checks(list_checks)
