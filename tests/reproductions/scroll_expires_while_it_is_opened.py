"""Nothing expires during a search, and a point in time lasts for its keep-alive.

Trigger: the store stalls for 14 s just as a scroll and a point in time with a keep-alive of 10 s are opened. The scroll's
first request gets the permanent 404, and the point in time gets 200 with an id that has already expired.
Control: the stall lasts 4 s.
"""

# Duration: 35 s

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, index_documents, send_http
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster, ThreadPoolExecutor(1) as pool:
        port = cluster.get_node("searcher").port
        index_documents(port, "logs", {1: {"message": "line"}})
        # After the commit, a snapshot needs no upload.
        time.sleep(12)
        cluster.set_store_faults({"stall_ms": 4_000 if is_control else 14_000})
        scroll = pool.submit(send_http, port, "POST", "/logs/_search?scroll=10s")
        response = send_http(port, "POST", "/logs/_pit?keep_alive=10s")
        print(f"opening the point in time got {response.status}")
        if response.status == 200:
            response = send_http(port, "POST", "/_search", {"pit": {"id": response.body["id"]}})
        statuses = {"scroll": scroll.result().status, "point_in_time": response.status}
        print(statuses)
        return {}, {name: status for name, status in statuses.items() if status not in (200, 429, 503)}


if __name__ == "__main__":
    run_script(check_behaviour)
