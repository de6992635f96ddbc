"""A sort by `@timestamp` returns the first hits in its order, and its pages omit none (docs/search.md).

Trigger: `@timestamp` is a field alias, so the sort values differ from the arrival times by which rows are
stored. The second expression adds an index without the alias.

With --control each line's own `@timestamp` equals the target.
"""

import itertools

from clients_support import get_api_port
from local_cluster import LocalCluster, encode_bulk, send_with_retries
from script_support import run_script

LINE_COUNT = 120
PAGE_SIZE = 7


def read_numbers(port: int, expression: str, sort: list[object], uses_scroll: bool) -> list[int]:
    request = {"size": PAGE_SIZE, "sort": sort}
    path, numbers = f"/{expression}/_search{'?scroll=5m' if uses_scroll else ''}", []
    while len(numbers) <= LINE_COUNT:
        response = send_with_retries(port, "POST", path, request).body
        if not (hits := response["hits"]["hits"]):
            break
        numbers += [hit["_source"]["n"] for hit in hits]
        if uses_scroll:
            path, request = "/_search/scroll", {"scroll": "5m", "scroll_id": response["_scroll_id"]}
        else:
            request["search_after"] = hits[-1]["sort"]
    return numbers


def list_failed_cases(is_control: bool) -> tuple[object, object]:
    mappings = {"properties": {"time": {"type": "date"}, "@timestamp": {"type": "alias", "path": "time"}}}
    lines = []
    for position in range(LINE_COUNT):
        number = position * 37 % LINE_COUNT
        # The times are on both sides of the arrival time.
        time, index = f"{1980 + number}-01-01", ["aliased", "plain"][number % 2]
        own_time = {"@timestamp": time} if is_control or index == "plain" else {}
        lines += [{"index": {"_index": index, "_id": str(number)}}, {"n": number, "time": time} | own_time]
    failed_cases = []
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        assert send_with_retries(port, "PUT", "/aliased", {"mappings": mappings}).status == 200
        assert not send_with_retries(port, "POST", "/_bulk?refresh=true", encode_bulk(lines)).body["errors"]
        for case in itertools.product(["aliased", "aliased,plain"], ["asc", "desc"], [1, 2], [False, True]):
            expression, order, key_count, uses_scroll = case
            sort = [{"@timestamp": order}, {"_doc": order}][:key_count]
            numbers = range(0, LINE_COUNT, 2 if expression == "aliased" else 1)
            if read_numbers(port, expression, sort, uses_scroll) != sorted(numbers, reverse=order == "desc"):
                failed_cases.append(case)
    return [], failed_cases


run_script(list_failed_cases)
