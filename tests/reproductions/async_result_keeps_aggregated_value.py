"""No request returns a value of a line after its deletion was acknowledged.

Trigger: a stored async search has the value as a key of `terms`. In the control it is deleted before the search.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("logs", [{"message": "confidential"}, {"message": "public"}])
    if is_control:
        client.require_success("DELETE", "/logs/_doc/0?refresh=true")
    path = "/logs/_async_search?keep_on_completion=true&wait_for_completion_timeout=30s"
    body = {"size": 0, "aggs": {"messages": {"terms": {"field": "message.keyword"}}}}
    search_id = client.require_success("POST", path, body)["id"]
    if not is_control:
        client.require_success("DELETE", "/logs/_doc/0?refresh=true")
    response = client.send_request("GET", f"/_async_search/{search_id}")
    yield "the result has the deleted value", False, "confidential" in str(response.body)


run_checks(list_checks)
