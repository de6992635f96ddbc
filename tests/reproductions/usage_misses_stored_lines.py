"""Usage counts the lines that are stored, for their key and their index.

Trigger 1: a bulk with ids gets 503 in a 12 s stall of the store and is stored. Its retry is acknowledged
with 409s.
Trigger 2: a client disconnects before the response. The control has no stall and reads each response.
"""

import time
from typing import Any

from known_support import (
    KnownCluster,
    count_documents,
    create_api_key,
    require_success,
    select_differences,
    send_http,
)
from local_cluster import encode_bulk
from script_support import run_script

LINE_COUNT = 100
BULK_BODY = encode_bulk(
    line for id in range(LINE_COUNT) for line in ({"create": {"_id": str(id)}}, {"message": "a"})
)


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_secret=True) as cluster:
        port, expected, actual = cluster.get_node("searcher").port, {}, {}
        key_headers = {
            index: create_api_key(port, ["create_doc"])[1] for index in ("stalled", "disconnected")
        }
        for index, key_header in key_headers.items():
            require_success(port, "POST", f"/{index}/_doc", {"message": "first"}, key_header)

        cluster.set_store_faults({"stall_ms": 0 if is_control else 12_000})
        print(
            "status of the first attempt:",
            send_http(port, "POST", "/stalled/_bulk", BULK_BODY, key_headers["stalled"]).status,
        )
        require_success(port, "POST", "/stalled/_bulk", BULK_BODY, key_headers["stalled"])

        require_success(
            port, "POST", "/disconnected/_doc", {"message": "second"}, key_headers["disconnected"]
        )
        cluster.set_store_faults({"stall_ms": 1000})
        timeout = 30 if is_control else 0.5
        send_http(port, "POST", "/disconnected/_bulk", BULK_BODY, key_headers["disconnected"], timeout)
        time.sleep(8)

        require_success(port, "POST", "/_usage/flush")
        for index, key_header in key_headers.items():
            (index_row,) = require_success(port, "GET", f"/_cat/usage/indices/{index}?format=json")
            (key_row,) = require_success(port, "GET", "/_cat/usage/keys?format=json", None, key_header)
            expected[index] = dict.fromkeys(["index", "key"], count_documents(port, index))
            actual[index] = {"index": int(index_row["total.lines"]), "key": int(key_row["total.lines"])}
        return select_differences(expected, actual)


if __name__ == "__main__":
    run_script(check_behaviour)
