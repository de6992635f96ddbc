"""An invalidation of API keys succeeds while those keys are being updated.

Trigger: a job updates the limits of 50 keys in turn, 50 a second, while they are invalidated by name. The store has
its usual latency. The control's job updates 50 other keys.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, require_success, send_http
from script_support import run_script


def create_key(port: int, name: str) -> dict[str, Any]:
    roles = {"role": {"indices": [{"names": ["*"], "privileges": ["read"]}]}}
    return require_success(port, "POST", "/_security/api_key", {"name": name, "role_descriptors": roles})


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_secret=True, profile="cloud") as cluster, ThreadPoolExecutor(400) as executor:
        port, stop_event = cluster.get_node("searcher").port, threading.Event()
        keys, other_keys = (
            list(executor.map(create_key, [port] * 50, [name] * 50)) for name in ("acme", "other")
        )

        def update_keys() -> None:
            for limit, key in enumerate(itertools.cycle(other_keys if is_control else keys), 100):
                if stop_event.wait(0.02):
                    return
                body = {"limits": {"searches_per_second": limit}}
                executor.submit(send_http, port, "PUT", f"/_security/api_key/{key['id']}", body)

        executor.submit(update_keys)
        time.sleep(2)
        response = send_http(port, "DELETE", "/_security/api_key", {"name": "acme"}, timeout=120)
        stop_event.set()
        print(
            f"the invalidation took {response.end_time - response.start_time:.1f} s: {response.body!s:.200}"
        )
        headers = {"Authorization": "ApiKey " + keys[0]["encoded"]}
        return (200, 401), (response.status, send_http(port, "GET", "/_search", None, headers).status)


if __name__ == "__main__":
    run_script(check_behaviour)
