"""The result for an undeclared field depends only on the live documents in the query's time range.

Trigger: `value` has quoted numbers, and one plain number in a row that is deleted, outside the time range,
or in a segment that a small page does not read. `GET 404` in all fields finds 404 in both spellings. The
control declares `value`, and quotes the 404.
"""

import time
from typing import Any

from known_support import KnownCluster, index_documents, require_success, search_ids, select_differences
from script_support import run_script

HOUR_MILLISECONDS = 3_600_000


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port, now, expected, actual = cluster.get_node("searcher").port, int(time.time() * 1000), {}, {}
        for index in ("deleted", "outside", "paged", "pattern"):
            properties = {"value": {"type": "double"}} if is_control else {}
            require_success(port, "PUT", f"/{index}", {"mappings": {"properties": properties}})

        def read_results(index: str, query: dict[str, Any]) -> dict[str, Any]:
            query = {"bool": {"filter": [query, {"exists": {"field": "value"}}]}}
            body = {"query": query, "sort": "value", "aggs": {"values": {"terms": {"field": "value"}}}}
            response = require_success(port, "POST", f"/{index}/_search", body)
            return {
                "order": [hit["_id"] for hit in response["hits"]["hits"]],
                "keys": [bucket["key"] for bucket in response["aggregations"]["values"]["buckets"]],
                "term_0.25": search_ids(
                    port, index, {"query": {"bool": {"filter": [query, {"term": {"value": 0.25}}]}}}
                ),
            }

        quoted = {text: {"@timestamp": now, "value": text} for text in ("9", "1000", "0.250")}
        padding = {f"padding{number}": {"@timestamp": now} for number in range(1000)}
        index_documents(port, "deleted", {**quoted, **padding, "plain": {"@timestamp": now, "value": 5}})
        time.sleep(12)  # A delete rebuilds a segment that is not committed yet.
        require_success(port, "DELETE", "/deleted/_doc/plain?refresh=true")
        expected["after a merge"] = read_results("deleted", {"match_all": {}})
        require_success(port, "POST", "/deleted/_forcemerge?only_expunge_deletes=true")
        time.sleep(2)
        actual["after a merge"] = read_results("deleted", {"match_all": {}})

        recent = {"range": {"@timestamp": {"gte": now - 1000}}}
        index_documents(port, "outside", {**quoted, "plain": {"@timestamp": now - 20_000, "value": 5}})
        expected["row outside the range"] = read_results("deleted", recent)
        actual["row outside the range"] = read_results("outside", recent)

        # Rows that arrive over 2 hours late get a segment of their own.
        index_documents(port, "paged", {"plain": {"@timestamp": now - 5 * HOUR_MILLISECONDS, "value": 5}})
        time.sleep(12)
        texts = ["0.250"] + ["0.25"] * 2000
        index_documents(
            port, "paged", {n: {"@timestamp": now - n, "value": text} for n, text in enumerate(texts)}
        )
        time.sleep(12)
        body = {"query": {"term": {"value": 0.25}}, "sort": {"@timestamp": "desc"}, "track_total_hits": False}
        expected["newest hit with size 1"] = search_ids(port, "paged", {**body, "size": 5000})[:1]
        actual["newest hit with size 1"] = search_ids(port, "paged", {**body, "size": 1})

        index_documents(
            port, "pattern", {"plain": {"status": "404" if is_control else 404}, "quoted": {"status": "404"}}
        )
        body = {"query": {"query_string": {"query": "GET 404"}}}
        ids = search_ids(port, "pattern", body)
        expected["GET 404 finds the plain number"], actual["GET 404 finds the plain number"] = (
            "quoted" in ids,
            "plain" in ids,
        )
        return select_differences(expected, actual)


if __name__ == "__main__":
    run_script(check_behaviour)
