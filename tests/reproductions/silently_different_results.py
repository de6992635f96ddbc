"""A request is answered as Elasticsearch 8 answers it, or is refused.

Triggers: `_doc_count`; `ignore_malformed: false` with a value that does not fit; and a date of the year
12345. The control avoids each trigger.
"""

from collections.abc import Callable
from typing import Any

from known_support import KnownCluster, require_success, select_differences, send_until_answered
from local_cluster import Response
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port, expected, actual = cluster.get_node("searcher").port, {}, {}

        def record_case(
            name: str, response: Response, read_value: Callable[..., Any], expected_value: int
        ) -> None:
            expected[name] = expected_value
            actual[name] = expected_value if response.status == 400 else read_value(response.body)

        weight = 1 if is_control else 45
        response = send_until_answered(
            port, "PUT", "/weighted/_doc/1?refresh=true", {"level": "info", "_doc_count": weight}
        )
        if response.status != 400:
            body = {"aggs": {"levels": {"terms": {"field": "level.keyword"}}}}
            response = send_until_answered(port, "POST", "/weighted/_search", body)
        record_case(
            "_doc_count",
            response,
            lambda body: body["aggregations"]["levels"]["buckets"][0]["doc_count"],
            weight,
        )

        mappings = {"properties": {"size": {"type": "long", "ignore_malformed": False}}}
        response = send_until_answered(port, "PUT", "/strict", {"mappings": mappings})
        if response.status != 400:
            response = send_until_answered(
                port, "PUT", "/strict/_doc/1?refresh=true", {"size": 1 if is_control else "big"}
            )
        if response.status != 400:
            response = send_until_answered(port, "GET", "/strict/_count?q=_exists_:size")
        record_case("accepted documents that have the strict field", response, lambda body: body["count"], 1)

        require_success(port, "PUT", "/dates", {"mappings": {"properties": {"end": {"type": "date"}}}})
        milliseconds = 200_000_000_000_000 if is_control else 327_403_382_400_000
        response = send_until_answered(port, "PUT", "/dates/_doc/1?refresh=true", {"end": milliseconds})
        if response.status != 400:
            response = send_until_answered(port, "POST", "/dates/_search", {"sort": "end"})
        record_case(
            "sort value of a distant date",
            response,
            lambda body: body["hits"]["hits"][0]["sort"][0],
            milliseconds,
        )
        return select_differences(expected, actual)


if __name__ == "__main__":
    run_script(check_behaviour)
