"""A sort by `@timestamp`, alone or before `_doc`, is in nanosecond order (Q7), also across pages.

Trigger: `@timestamp` is a field alias, and lines of one millisecond arrive out of order.

With --control each line's own `@timestamp` equals the target.
"""

import itertools

from clients_support import get_api_port
from local_cluster import LocalCluster, encode_bulk, send_with_retries
from script_support import run_script

LINE_COUNT = 900
INDEXES = ["date", "date_nanos", "plain"]


def read_numbers(port: int, expression: str, sort: list[object]) -> list[int]:
    request, path, numbers = {"size": 41, "sort": sort}, f"/{expression}/_search", []
    path += "?scroll=5m" if len(sort) == 1 else ""
    while len(numbers) <= LINE_COUNT:
        response = send_with_retries(port, "POST", path, request).body
        if not (hits := response["hits"]["hits"]):
            break
        numbers += [hit["_source"]["n"] for hit in hits]
        if len(sort) == 1:
            path, request = "/_search/scroll", {"scroll": "5m", "scroll_id": response["_scroll_id"]}
        else:
            request["search_after"] = hits[-1]["sort"]
    return numbers


def list_failed_cases(is_control: bool) -> tuple[object, object]:
    failed_cases, lines = [], []
    for position in range(LINE_COUNT):
        number = position * 37 % LINE_COUNT
        time, index = f"2026-01-01T00:00:00.{number * 7_001:09}Z", INDEXES[number % 3]
        own_time = {"@timestamp": time} if is_control or index == "plain" else {}
        lines += [{"index": {"_index": index, "_id": str(number)}}, {"n": number, "time": time} | own_time]
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for field_type in INDEXES[:2]:
            properties = {"time": {"type": field_type}, "@timestamp": {"type": "alias", "path": "time"}}
            send_with_retries(port, "PUT", f"/{field_type}", {"mappings": {"properties": properties}})
        assert not send_with_retries(port, "POST", "/_bulk?refresh=true", encode_bulk(lines)).body["errors"]
        for case in itertools.product(
            ["date", "date_nanos", "*"], ["asc", "desc"], [{}, {"numeric_type": "date"}], [1, 2]
        ):
            expression, order, options, key_count = case
            sort = [{"@timestamp": {"order": order, **options}}, {"_doc": order}][:key_count]
            numbers = [number for number in range(LINE_COUNT) if expression in ("*", INDEXES[number % 3])]
            if read_numbers(port, expression, sort) != sorted(numbers, reverse=order == "desc"):
                failed_cases.append(case)
    return [], failed_cases


run_script(list_failed_cases)
