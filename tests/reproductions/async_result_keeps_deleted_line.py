"""A stored async result ends once one of its hits or indexes is deleted, and survives every other write.

Trigger: a deletion or replacement after the search. In the control it precedes the search.
"""

import time
from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

CHECK_TIMEOUT_SECONDS = 3
TOP_HITS = {"size": 0, "aggs": {"lines": {"top_hits": {}}}}
# The index expression and body of a search, a write, and the status of the result after it.
CASES: list[tuple[str, dict[str, Any], str, Any, int]] = [
    ("{}", {}, "DELETE /{}/_doc/0?refresh", None, 404),
    ("{}*", {"_source": False}, "DELETE /{}-other/_doc/0?refresh", None, 404),
    ("{}", {}, "PUT /{}/_doc/0?refresh", {"message": "redacted"}, 404),
    ("{}", TOP_HITS, "POST /{}/_delete_by_query?refresh&q=confidential", None, 404),
    ("{}*", {"size": 0}, "DELETE /{}-other", None, 404),
    ("{}*", {}, "DELETE /{}", None, 404),
    ("{}*", {}, "PUT /{}/_doc/2?refresh", {"message": "new"}, 200),
    ("{}", {}, "DELETE /{}-other/_doc/0?refresh", None, 200),
    ("{}*", {"query": {"match": {"message": "public"}}}, "DELETE /{}/_doc/0?refresh", None, 200),
]


def read_status(client: SearchClient, search_id: str) -> int:
    """Repeats a get whose check may have timed out on a loaded machine."""
    for _ in range(20):
        start_time = time.monotonic()
        status = client.send_request("GET", f"/_async_search/{search_id}").status
        if status != 200 or time.monotonic() - start_time < CHECK_TIMEOUT_SECONDS:
            break
    return status


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [{"message": "confidential"}, {"message": "public", "time": "2020-01-02T03:04:05Z"}]
    # A range on this `@timestamp` does not select rows by the time that they are stored with.
    aliased_time = {"time": {"type": "date"}, "@timestamp": {"type": "alias", "path": "time"}}
    for case_index, (expression, body, request_line, write_body, expected_status) in enumerate(CASES):
        index = f"logs{case_index}"
        client.create_index(index, list(documents))
        client.create_index(f"{index}-other", list(documents), aliased_time)
        method, write_path = request_line.format(index).split()
        if is_control:
            assert client.send_request(method, write_path, write_body).status in (200, 201)
        parameters = "keep_on_completion&wait_for_completion_timeout=60s"
        result = client.require_success(
            "POST", f"/{expression.format(index)}/_async_search?{parameters}", body
        )
        assert not result["is_running"], result
        yield f"the status before {method} {write_path}", 200, read_status(client, result["id"])
        if not is_control:
            assert client.send_request(method, write_path, write_body).status in (200, 201)
            yield (
                f"the status after {method} {write_path}",
                expected_status,
                read_status(client, result["id"]),
            )


run_checks(list_checks)
