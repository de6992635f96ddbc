"""Computes the answer to a search from equivalent requests that avoid OpenSearch's own defects.

- Without an aggregation, it skips hits in a sort by `sum`, and the total of a lone `exists` omits hits without a token.
- Its metrics below a nested `rare_terms` differ from those below `terms`.
- With a missing bucket and deleted documents, its later pages of a `composite` differ from one large page.
- It rounds the bound of a range on a `scaled_float`, so that `lt: 0.3` omits 0.25.
- Its `fields` of a `half_float`, or of a number in a keyword, are not the values that it indexed.
"""

import copy
import math
from typing import Any

from documents import IndexProfile, Json
from server import Server
from typed_values import SCALING_FACTOR

MAX_BUCKET_COUNT = 10_000
COUNT_NAME = "oracle_count"
RARE_TERMS_META = {"replaces": "rare_terms"}


def replace_rare_terms(aggregations: Json) -> None:
    for aggregation in aggregations.values():
        replace_rare_terms(aggregation.get("aggs", {}))
        if options := aggregation.pop("rare_terms", None):
            order = [{"_count": "asc"}, {"_key": "asc"}]
            script = f"params.count <= {options.get('max_doc_count', 1)}"
            selector = {"bucket_selector": {"buckets_path": {"count": "_count"}, "script": script}}
            aggregation |= {
                "terms": {"field": options["field"], "size": MAX_BUCKET_COUNT, "order": order},
                "meta": RARE_TERMS_META,
                "aggs": {"rare": selector, **aggregation.get("aggs", {})},
            }


def restore_rare_terms(result: Any) -> None:
    if isinstance(result, dict):
        if result.get("meta") == RARE_TERMS_META:
            del result["meta"], result["sum_other_doc_count"]
        result = list(result.values())
    for child in result if isinstance(result, list) else []:
        restore_rare_terms(child)


def align_scaled_bounds(value: Any) -> None:
    """Moves each bound to the multiple of the scale that selects the same stored values."""
    if isinstance(value, dict):
        bounds = value.get("range", {}).get("price", {})
        for operator, bound in bounds.items():
            round_bound = math.ceil if operator in ("gte", "lt") else math.floor
            bounds[operator] = round_bound(float(bound) * SCALING_FACTOR) / SCALING_FACTOR
        for child in value.values():
            align_scaled_bounds(child)


def is_after_key(key: Json, composite: Json) -> bool:
    if "after" not in composite:
        return True
    for source in composite["sources"]:
        [(name, definition)] = source.items()
        [options] = definition.values()
        value, cursor = key[name], composite["after"][name]
        if value != cursor:
            is_greater = (value is not None, value) > (cursor is not None, cursor)
            return not is_greater if options.get("order") == "desc" else is_greater
    return False


def replace_composite_pages(
    server: Server, index: IndexProfile, body: Json, name: str, pages: list[Json]
) -> None:
    aggregation = body["aggs"][name]
    composite = aggregation["composite"]
    large_page = aggregation | {"composite": {"sources": composite["sources"], "size": MAX_BUCKET_COUNT}}
    response = server.require_success("POST", f"/{index.name}/_search", [body | {"aggs": {name: large_page}}])
    buckets = [
        bucket
        for bucket in response["aggregations"][name]["buckets"]
        if is_after_key(bucket["key"], composite)
    ]
    size = composite.get("size", 10)
    for number, page in enumerate(pages):
        page_buckets = buckets[number * size : (number + 1) * size]
        after_key = {"after_key": page_buckets[-1]["key"]} if page_buckets else {}
        page["aggregations"][name] = {"buckets": page_buckets, **after_key}


def compute_oracle_response(server: Server, index: IndexProfile, body: Json) -> Json | None:
    """Returns what `Server.run_search` should have, or `None` if OpenSearch refuses the equivalent request."""
    body = copy.deepcopy(body)
    if body.get("fields") in (["half"], ["build"]):
        body["docvalue_fields"] = body.pop("fields")
    align_scaled_bounds(body)
    aggregations = body.setdefault("aggs", {})
    replace_rare_terms(aggregations)
    aggregations[COUNT_NAME] = {"value_count": {"field": "ordinal"}}
    status, response = server.run_search(index, body)
    if status != 200:
        return None
    pages = [page for page in (response, response.get("next_page")) if page]
    for name, aggregation in aggregations.items():
        if "composite" in aggregation:
            replace_composite_pages(server, index, body, name, pages)
    for page in pages:
        match_count = page["aggregations"].pop(COUNT_NAME)["value"]
        if "post_filter" not in body and page["hits"]["total"]["relation"] == "eq":
            page["hits"]["total"]["value"] = match_count
        restore_rare_terms(page["aggregations"])
        if not page["aggregations"]:
            del page["aggregations"]
    return response
