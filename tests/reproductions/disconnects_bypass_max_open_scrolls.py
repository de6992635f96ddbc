"""A key with `max_open_scrolls: 5` holds at most 5 points in time, and another tenant can still scroll.

Trigger: the client of `POST /{index}/_pit` or of a scroll disconnects after 0.25 s, before the response.

With --control the client waits for each response.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from guards_support import IS_CONTROL, SecuredCluster, require_success, run_check, send_request

MAX_OPEN_SCROLLS = 5


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster(profile="cloud") as cluster:
        port = cluster.get_port("searcher")
        _, acme = cluster.create_key(
            "acme", "acme-*", ["read"], limits={"max_open_scrolls": MAX_OPEN_SCROLLS}
        )
        _, writer = cluster.create_key("writer", "*", ["write"])
        _, globex = cluster.create_key("globex", "globex-*", ["read"])
        for name, key in (("acme-logs", acme), ("globex-logs", globex)):
            require_success(port, writer, "PUT", f"/{name}/_doc/1?refresh=true", {})
            require_success(port, key, "GET", f"/{name}/_count")

        def open_point_in_time(_: object) -> None:
            send_request(
                port, acme, "POST", "/acme-logs/_pit?keep_alive=24h", timeout=60 if IS_CONTROL else 0.25
            )

        with ThreadPoolExecutor(100) as executor:
            list(executor.map(open_point_in_time, range(3000)))
        time.sleep(5)
        open_count = len(require_success(port, acme, "GET", "/_search/point_in_time/_all")["pits"])
        status = send_request(port, globex, "POST", "/globex-logs/_search?scroll=1m").status
        return (
            open_count <= MAX_OPEN_SCROLLS and status == 200,
            f"at most {MAX_OPEN_SCROLLS} open points in time, and 200 for another tenant's scroll",
            f"{open_count} and {status}",
        )


run_check(check_behaviour)
