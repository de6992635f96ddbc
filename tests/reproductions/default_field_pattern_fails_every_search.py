"""One field's unsupported option fails no search that names no field.

Trigger: `index.query.default_field` of one index has the pattern `fields.*`, which selects a keyword with `null_value`.
The control declares that keyword without `null_value`.
"""

from typing import Any

from known_support import KnownCluster, index_documents, require_success, select_differences, send_http
from script_support import run_script

SEARCHES: dict[str, tuple[str, Any]] = {
    "q": ("/logs-*/_count?q=timeout", None),
    "query_string": ("/logs-*/_count", {"query": {"query_string": {"query": "timeout", "lenient": True}}}),
    "simple_query_string": ("/logs-*/_count", {"query": {"simple_query_string": {"query": "timeout"}}}),
    "multi_match": ("/logs-*/_count", {"query": {"multi_match": {"query": "timeout"}}}),
}


def count_matches(is_control: bool) -> tuple[dict[str, Any], dict[str, Any]]:
    keyword = {"type": "keyword"} | ({} if is_control else {"null_value": "none"})
    properties = {"message": {"type": "text"}, "fields": {"properties": {"team": keyword}}}
    settings = {"index.query.default_field": ["message", "fields.*"]}
    with KnownCluster() as cluster:
        port, actual = cluster.get_node("searcher").port, {}
        require_success(
            port, "PUT", "/logs-a", {"settings": settings, "mappings": {"properties": properties}}
        )
        for index in ("logs-a", "logs-b"):
            index_documents(port, index, {1: {"message": "timeout", "fields": {"team": "payments"}}})
        for name, (path, body) in SEARCHES.items():
            response = send_http(port, "POST", path, body)
            actual[name] = (
                response.body["count"] if response.status == 200 else response.body["error"]["reason"]
            )
    return select_differences(dict.fromkeys(SEARCHES, 2), actual)


if __name__ == "__main__":
    run_script(count_matches)
