"""A search that repeats a long value for each hit, sort key, bucket, field or clause stays within its budget.

With --control the long strings and lists are short.
"""

from collections.abc import Iterator
from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, check_isolation, require_success, run_check
from local_cluster import encode_bulk


def scale_count(count: int) -> int:
    return 2 if IS_CONTROL else count


def store_documents(port: int, documents: Iterator[Any] | list[dict[str, Any]]) -> None:
    lines = (line for document in documents for line in ({"index": {}}, document))
    require_success(port, ADMINISTRATOR, "POST", "/acme-logs/_bulk?refresh=true", encode_bulk(lines))


def create_search(body: Any) -> tuple[str, str, dict[str, Any]]:
    return "POST", "/acme-logs/_search?filter_path=took", body


def repeat_missing_sort_value(port: int) -> tuple[str, str, dict[str, Any]]:
    store_documents(port, ({"n": number} for number in range(10_000)))
    return create_search(
        {"size": 10_000, "sort": {"absent.keyword": {"missing": "x" * scale_count(300_000)}}}
    )


def repeat_sort_key(port: int) -> tuple[str, str, dict[str, Any]]:
    store_documents(port, [{"text": "x" * 3_000_000}])
    return create_search({"sort": ["text.keyword"] * scale_count(1000)})


def repeat_top_metric(port: int) -> tuple[str, str, dict[str, Any]]:
    store_documents(port, [{"text": "x" * 3_000_000}])
    metrics = [{"field": "text.keyword"}] * scale_count(1000)
    return create_search({"size": 0, "aggs": {"top": {"top_metrics": {"metrics": metrics}}}})


def repeat_missing_term(port: int) -> tuple[str, str, dict[str, Any]]:
    store_documents(port, ({"n": number} for number in range(10_000)))
    inner = {"inner": {"terms": {"field": "absent", "missing": "x" * scale_count(300_000)}}}
    return create_search(
        {"size": 0, "aggs": {"outer": {"terms": {"field": "n", "size": 10_000}, "aggs": inner}}}
    )


def repeat_doc_value_pattern(port: int) -> tuple[str, str, dict[str, Any]]:
    store_documents(port, [{"values": list(range(500_000))}])
    return create_search({"docvalue_fields": ["*"] * scale_count(100)})


def repeat_query_field(port: int) -> tuple[str, str, bytes]:
    store_documents(port, [{"n": 1}])
    query = {"query_string": {"default_field": "f" * 4000, "query": " OR ".join(["a"] * scale_count(4000))}}
    return "POST", "/_msearch", encode_bulk([{}, {"query": query}] * 150)


CASES = [
    repeat_missing_sort_value,
    repeat_sort_key,
    repeat_top_metric,
    repeat_missing_term,
    repeat_doc_value_pattern,
    repeat_query_field,
]
run_check(lambda: check_isolation(CASES, ["read"], timeout=60))
