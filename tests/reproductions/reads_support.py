"""Shared code of the read path reproductions."""

import random
import re
from collections.abc import Callable
from typing import Any

from local_cluster import LocalCluster, Response, encode_bulk, send_with_retries
from script_support import run_reproduction, summarize_result


class HarnessError(Exception):
    """A precondition of the test does not hold."""


def require_status(response: Response, expected_status: int = 200) -> Any:
    if response.status != expected_status:
        raise HarnessError(
            f"expected status {expected_status}, got {response.status}: {str(response.body)[:500]}"
        )
    return response.body


def write_documents(port: int, index_name: str, first_number: int, document_count: int) -> None:
    """Indexes documents with the ids `first_number` and up. Each has 200 incompressible characters."""
    lines = []
    for number in range(first_number, first_number + document_count):
        lines.append({"index": {"_id": str(number)}})
        lines.append({"number": number, "message": random.Random(number).randbytes(100).hex()})
    body = require_status(send_with_retries(port, "POST", f"/{index_name}/_bulk", encode_bulk(lines)))
    if body["errors"]:
        raise HarnessError("the bulk has item errors")


def list_data_objects(cluster: LocalCluster) -> dict[str, Any]:
    """Returns the size of each data object in the bucket, by key."""
    text = require_status(send_with_retries(cluster.store.port, "GET", "/dunlin?list-type=2&prefix=data-"))
    return {
        key: int(size) for key, size in re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)</Size>", text, re.DOTALL)
    }


def list_bundles(cluster: LocalCluster) -> set[Any]:
    """Returns the keys of the data objects that are large enough to hold segments of `write_documents`."""
    return {key for key, size in list_data_objects(cluster).items() if size > 100_000}


def describe_response(response: Response) -> str:
    return f"status {response.status}: {str(response.body)[:330]}"


def write_dated_documents(port: int, index_name: str, field_name: str, seconds: range) -> None:
    """Indexes one document for each of `seconds`, with that second of 2026-03-01T10:00 in `field_name`."""
    lines = []
    for second in seconds:
        lines += [{"index": {"_id": str(second)}}, {field_name: f"2026-03-01T10:00:{second:02}.000Z"}]
    if require_status(
        send_with_retries(port, "POST", f"/{index_name}/_bulk?refresh=true", encode_bulk(lines))
    )["errors"]:
        raise HarnessError("the bulk has item errors")


def page_with_search_after(
    port: int, expression: str, sort: list[dict[str, Any]], page_size: int, max_page_count: int
) -> list[int]:
    """Pages through a point in time with each page's last sort values. Returns the hits' ids, as integers."""
    point_in_time_id = require_status(send_with_retries(port, "POST", f"/{expression}/_pit?keep_alive=1m"))[
        "id"
    ]
    body, ids = {"pit": {"id": point_in_time_id}, "sort": sort, "size": page_size}, []
    for _ in range(max_page_count):
        hits = require_status(send_with_retries(port, "POST", "/_search", body))["hits"]["hits"]
        if not hits:
            break
        ids += [int(hit["_id"]) for hit in hits]
        body["search_after"] = hits[-1]["sort"]
    return ids


def run_main(run_test: Callable[[bool], tuple[bool, Any, Any]]) -> None:
    """`run_test(is_control)` returns (is_correct, expected, actual)."""
    run_reproduction(lambda is_control: summarize_result(*run_test(is_control)))
