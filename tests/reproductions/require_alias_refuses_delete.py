"""With `_bulk?require_alias=true`, a delete that names an index is applied.

Trigger: a bulk writes a document through the alias and deletes its old copy from the index that a search
reported, as is needed after a rollover. `--control` omits the parameter.
"""

from typing import Any

from local_cluster import encode_bulk
from semantics_support import IS_CONTROL, count_documents, require_success, run_check


def check_delete(ports: list[int]) -> tuple[Any, Any]:
    require_success(ports[0], "PUT", "/orders-1", {"aliases": {"orders": {"is_write_index": False}}})
    require_success(ports[0], "PUT", "/orders-2", {"aliases": {"orders": {"is_write_index": True}}})
    require_success(ports[0], "PUT", "/orders-1/_doc/x", {"revision": 1})
    lines = [
        {"index": {"_index": "orders", "_id": "x"}},
        {"revision": 2},
        {"delete": {"_index": "orders-1", "_id": "x"}},
    ]
    path = "/_bulk" if IS_CONTROL else "/_bulk?require_alias=true"
    status = require_success(ports[0], "POST", path, encode_bulk(lines))["items"][1]["delete"]["status"]
    return "delete 200, count 1", f"delete {status}, count {count_documents(ports[0], 'orders')}"


run_check(check_delete)
