"""Concurrent openings of points in time are admitted up to `max_open_scrolls` exactly, also after expiries.

Trigger: 8 openings at a time, through two nodes, with a limit of 5. The points in time of each round expire
before the next. With --control the openings are sequential.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check, send_request

MAX_OPEN_SCROLLS = 5


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster(searcher_count=2, profile="cloud") as cluster:
        ports = [cluster.get_port("searcher", index) for index in range(2)]
        _, key = cluster.create_key("acme", "logs", ["read"], limits={"max_open_scrolls": MAX_OPEN_SCROLLS})
        require_success(ports[0], ADMINISTRATOR, "PUT", "/logs/_doc/1?refresh=true", {})

        def open_point_in_time(port: int) -> int:
            return send_request(port, key, "POST", "/logs/_pit?keep_alive=20s").status

        rounds = []
        for _ in range(2):
            while require_success(ports[0], key, "GET", "/_search/point_in_time/_all")["pits"]:
                time.sleep(1)
            time.sleep(3)
            with ThreadPoolExecutor(1 if IS_CONTROL else 8) as executor:
                rounds.append(sorted(executor.map(open_point_in_time, ports * 4)))
        expected = [[200] * MAX_OPEN_SCROLLS + [429] * 3] * 2
        return rounds == expected, str(expected), rounds


run_check(check_behaviour)
