"""The `format` of a dynamic template for dates applies wherever a date does (Q1, Q20, W26).

Trigger: the template's format is `dd/MM/yyyy`. `cross_fields` with `and` matches the tokens of 1 February in 2 January,
also in a deletion, and `date_range` refuses a bound in that format.
The control declares the field with the same format. The expected values are those of OpenSearch.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

FIELD = {"type": "date", "format": "dd/MM/yyyy||strict_date_optional_time"}


def read_bucket_count(body: Any) -> int:
    return body["aggregations"]["days"]["buckets"][0]["doc_count"]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    templates = {"dynamic_templates": [{"dates": {"match_mapping_type": "date", "mapping": FIELD}}]}
    documents = [{"day": day, "message": "done"} for day in ["2026-03-01", "01/02/2026", "02/01/2026"]]
    client.create_index(
        "logs", documents, mappings={"properties": {"day": FIELD}} if is_control else templates
    )
    aggregations = {"days": {"date_range": {"field": "day", "ranges": [{"from": "01/02/2026"}]}}}
    bucket_count = client.run_search("logs", {"aggs": aggregations}, read_bucket_count)
    options = {"query": "01/02/2026", "type": "cross_fields", "operator": "and", "fields": ["day", "message"]}
    body = {"query": {"multi_match": options}}
    yield "ids of cross_fields", [1], sorted(client.list_ids("logs", body))
    yield "deleted documents", 1, client.require_success("POST", "/logs/_delete_by_query", body)["deleted"]
    yield "doc_count of date_range", 2, bucket_count
    bounds = {"min": "01/02/2026", "max": "01/03/2026"}
    aggregations["months"] = {
        "date_histogram": {"field": "day", "calendar_interval": "month", "hard_bounds": bounds}
    }
    aggregations["days"]["date_range"]["missing"] = "15/02/2026"
    client.write_documents("logs", [{"day": "01/02/2026"}, {}], first_id=3)
    result = client.require_success("POST", "/logs/_search", {"aggs": aggregations})["aggregations"]
    bucket = result["days"]["buckets"][0]
    yield (
        "the bound and the count with `missing`",
        (1_769_904_000_000, 3),
        (bucket["from"], bucket["doc_count"]),
    )
    yield (
        "months within hard_bounds",
        [1_769_904_000_000],
        [month["key"] for month in result["months"]["buckets"]],
    )


run_checks(list_checks)
