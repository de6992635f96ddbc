"""Shared helpers of the scripts about the write path."""

from typing import Any

from local_cluster import Response, encode_bulk, send_with_retries


def require_status(response: Response, *expected_statuses: int) -> Any:
    """Returns the body of `response`, or raises if its status is not in `expected_statuses`."""
    if response.status not in expected_statuses:
        raise RuntimeError(f"expected status {expected_statuses}, actual {response.status}: {response.body}")
    return response.body


def send_bulk(port: int, lines: Any, parameters: str = "") -> list[dict[str, Any]]:
    """Returns the result of each item. `lines` is a list of JSON values, or an encoded body."""
    body = lines if isinstance(lines, bytes) else encode_bulk(lines)
    items = require_status(send_with_retries(port, "POST", "/_bulk" + parameters, body), 200)["items"]
    return [next(iter(item.values())) for item in items]
