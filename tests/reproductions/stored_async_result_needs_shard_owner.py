"""A completed async search returns its stored result while the store is down (api.md, "Async search"; Y1).

Trigger: the result has a hit, and the store fails after the search has completed. The holder keeps running.
Control: the search has `size: 0`.
"""

import time
from typing import Any

from history_support import send_http
from local_cluster import LocalCluster
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        assert send_http(port, "PUT", "/logs/_doc/1?refresh=true", {"message": "line"}).status == 201
        path = "/logs/_async_search?keep_on_completion=true&wait_for_completion_timeout=10s"
        submission = send_http(port, "POST", path, {"size": 0 if is_control else 10}).body
        assert not submission["is_running"] and not submission["is_partial"], submission
        cluster.set_store_faults({"outage": True})
        time.sleep(4)
        status = send_http(port, "GET", f"/_async_search/status/{submission['id']}")
        result = send_http(port, "GET", f"/_async_search/{submission['id']}")
        print(f"result after {result.end_time - result.start_time:.1f} s: {str(result.body)[:200]}")
        return (200, 200), (status.body["completion_status"], result.status)


if __name__ == "__main__":
    run_script(check_behaviour)
