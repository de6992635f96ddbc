"""404 and 409 responses have an `X-Dunlin-Session` token, so a session sees no shard go backward.

Trigger: one client deletes or creates a document. A second client, which echoes every token, observes that
write: `GET /_source/{id}` gives 404, or `_create`, a conditional write or a get with `version` gives 409.
Its next search, on another connection, must not show the state before that write.

With `--control` the second client uses `GET /_doc/{id}` and `_bulk`.
"""

from typing import Any

from local_cluster import LocalCluster, Response, encode_bulk, send_request
from reads_support import HarnessError, require_status, run_main

ROUND_COUNT = 5


def run_test(is_control: bool) -> tuple[bool, str, Any]:
    with LocalCluster(searcher_count=2) as cluster:
        writer_port = cluster.list_running_nodes("indexer")[0].port
        first_port, second_port = [node.port for node in cluster.list_running_nodes("searcher")]
        token, backward_counts = None, {}

        def send_in_session(port: int, method: str, path: str, body: Any = None) -> Response:
            nonlocal token
            response = send_request(port, method, path, body, token)
            token = response.session_token or token
            return response

        def check_observation(
            name: str,
            request: tuple[Any, ...],
            expected_status: int,
            query: dict[str, Any],
            expected_count: int,
        ) -> None:
            require_status(send_in_session(first_port, *request), expected_status)
            body = require_status(send_in_session(second_port, "POST", "/logs/_count", {"query": query}))
            backward_counts[name] = backward_counts.get(name, 0) + (body["count"] != expected_count)

        for number in range(ROUND_COUNT):
            path, query = f"/logs/_doc/{number}", {"term": {"number": number}}
            require_status(send_request(writer_port, "PUT", path, {"number": number}), 201)
            if is_control:
                bulk = encode_bulk([{"create": {"_id": str(number)}}, {}])
                check_observation("409 item of _bulk", ("POST", "/logs/_bulk", bulk), 200, query, 1)
            else:
                check_observation("409 of _create", ("PUT", f"/logs/_create/{number}", {}), 409, query, 1)
            body = require_status(
                send_in_session(second_port, "POST", "/logs/_count?wait_for_writes=true", {"query": query})
            )
            if body["count"] != 1:
                raise HarnessError(f"document {number} is not searchable")
            require_status(send_request(writer_port, "DELETE", path))
            endpoint = "_doc" if is_control else "_source"
            check_observation(f"404 of GET {endpoint}", ("GET", f"/logs/{endpoint}/{number}"), 404, query, 0)
        actual = f"searches older than the preceding response, of {ROUND_COUNT} each: {backward_counts}"
        return (
            not any(backward_counts.values()),
            "no search is older than the session's preceding response",
            actual,
        )


run_main(run_test)
