"""A date format is no prefix of the numbers of an undeclared field (docs/search.md).

Trigger: `docvalue_fields` or an aggregation has a date `format`, and the undeclared field holds epoch numbers.
With --control the requests have no `format`.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

EPOCH_MS = 1_700_000_000_000
EXPECTED_KEYS = {
    "terms": EPOCH_MS,
    "max": EPOCH_MS,
    "histogram": EPOCH_MS,
    "range": "2000.0-*",
    "multi_terms": [EPOCH_MS, EPOCH_MS],
}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("epochs", [{"started": EPOCH_MS, "mixed": [EPOCH_MS, "2026-01-02T03:04:05Z"]}])
    for pattern in ("epoch_millis", "date_time", "yyyy"):
        for name in ("started", "mixed"):
            field = {"field": name} if is_control else {"field": name, "format": pattern}
            aggregations = {
                "terms": field,
                "max": field,
                "histogram": {**field, "interval": 1000, "min_doc_count": 1},
                "range": {**field, "ranges": [{"from": 2000}]},
                "multi_terms": {"terms": [field, field]},
            }
            for kind, options in aggregations.items():
                body = {"size": 0, "aggs": {"result": {kind: options}}}
                result = client.require_success("POST", "/epochs/_search", body)["aggregations"]
                yield f"{pattern} is a prefix in {kind} of {name}: {result}", False, pattern in str(result)
                (bucket,) = result["result"].get("buckets", [result["result"]])[:1]
                if name == "started":
                    yield (
                        f"{kind} under {pattern}",
                        EXPECTED_KEYS[kind],
                        bucket.get("key", bucket.get("value")),
                    )
            for option in ("docvalue_fields", "fields"):
                (hit,) = client.require_success("POST", "/epochs/_search", {option: [field]})["hits"]["hits"]
                yield f"{option} of {name} under {pattern}", EPOCH_MS, hit["fields"][name][0]


run_checks(list_checks)
