"""No request returns a line after its deletion was acknowledged.

Trigger: a stored async search has the line. In the control it is deleted before the search.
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
    result = client.require_success("POST", path, {})
    assert not result["is_running"], result
    if not is_control:
        client.require_success("DELETE", "/logs/_doc/0?refresh=true")
    response = client.send_request("GET", f"/_async_search/{result['id']}")
    yield "the result has the deleted line", False, "confidential" in str(response.body)


run_checks(list_checks)
