"""A `_scroll_id` fits into a URL and a body, whatever the size of the query.

Trigger 1: the query is a `terms` of 500 trace ids, and the client uses `GET /_search/scroll/{id}`.
Trigger 2: the query is a `terms` of 65,000 values of 200 bytes, within every limit, and the id is sent in
the body.

With `--control` both queries have 10 values.
"""

from typing import Any

from local_cluster import LocalCluster, send_request, send_with_retries
from reads_support import require_status, run_main, write_documents


def run_test(is_control: bool) -> tuple[bool, str, Any]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        write_documents(port, "logs", 0, 100)

        def open_scroll(value_count: int, value_length: int) -> str:
            values = [f"{number:0{value_length}x}" for number in range(10 if is_control else value_count)]
            query = {"bool": {"must_not": {"terms": {"trace_id.keyword": values}}}}
            return require_status(
                send_with_retries(port, "POST", "/logs/_search?scroll=1m", {"query": query})
            )["_scroll_id"]

        url_id, body_id = open_scroll(500, 32), open_scroll(65_000, 200)
        statuses = {
            f"{len(url_id)} bytes in the URL": send_request(
                port, "GET", f"/_search/scroll/{url_id}?scroll=1m"
            ).status,
            f"{len(body_id)} bytes in the body": send_request(
                port, "POST", "/_search/scroll", {"scroll_id": body_id}
            ).status,
        }
        return set(statuses.values()) == {200}, "status 200 for the second page of both scrolls", statuses


run_main(run_test)
