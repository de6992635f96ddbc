"""The buckets of a range aggregation ascend by their bounds, also in the field's date format.

Trigger: the bounds are in a declared format, or in that of a dynamic template, and the request lists them out of order.
The control lists them in order. The expected values are those of OpenSearch.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

# The bounds ascend.
CASES = [
    ("dd/MM/yyyy", ["03/01/2026", "02/02/2026", "01/03/2026"]),
    ("yyyy-dd-MM", ["2026-03-01", "2026-02-02", "2026-01-03"]),
    ("ddMMyyyy", ["13012026", "12022026", "11032026"]),
]


def read_buckets(body: Any) -> list[tuple[str, int]]:
    return [(bucket["key"], bucket["doc_count"]) for bucket in body["aggregations"]["days"]["buckets"]]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [{"day": f"2026-0{month}-20T00:00:00Z"} for month in (1, 2, 3)]
    for number, (date_format, bounds) in enumerate(CASES):
        field = {"type": "date", "format": f"{date_format}||strict_date_optional_time"}
        client.create_index(f"declared-{number}", documents, {"day": field})
        templates = [{"dates": {"match_mapping_type": "date", "mapping": field}}]
        client.create_index(f"dynamic-{number}", documents, mappings={"dynamic_templates": templates})
        ranges = [{"from": bounds[index]} for index in ((0, 1, 2) if is_control else (2, 0, 1))]
        expected = [(f"{bounds[0]}-*", 3), (f"{bounds[1]}-*", 2)]
        for index_name in (f"declared-{number}", f"dynamic-{number}"):
            # On an undeclared field, `range` reads a quoted number as a number.
            is_number = index_name.startswith("dynamic") and bounds[0].isdigit()
            for kind in ["date_range"] if is_number else ["date_range", "range"]:
                days = {
                    kind: {"field": "day", "ranges": ranges},
                    "aggs": {"page": {"bucket_sort": {"size": 2}}},
                }
                yield (
                    f"{kind} in {index_name}",
                    expected,
                    client.run_search(index_name, {"aggs": {"days": days}}, read_buckets),
                )


run_checks(list_checks)
