"""A key that `GET /_security/api_key` lists as invalidated is refused within seconds.

Trigger: the client of `DELETE /_security/api_key` disconnects (a timeout or Ctrl-C) after the key's record
was written. With --kill, the node that received the request gets SIGKILL instead.

With --control the client waits for the response.
"""

# Duration: 140 s
# Variants: --kill

import sys
import threading
import time
from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check, send_request

WAIT_SECONDS = 20


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster(searcher_count=2, profile="cloud") as cluster:
        port, receiver = cluster.get_port("searcher"), cluster.list_running_nodes("searcher")[1]
        require_success(port, ADMINISTRATOR, "PUT", "/acme-logs")
        for attempt in range(20):
            key_id, key = cluster.create_key(f"acme{attempt}", "acme-*", ["read", "write"])
            require_success(port, key, "GET", "/acme-logs/_count")
            request = (receiver.port, ADMINISTRATOR, "DELETE", "/_security/api_key", {"ids": [key_id]})
            delay = 0.2 + 0.05 * (attempt % 5)
            if "--kill" in sys.argv:
                threading.Timer(delay, receiver.process.kill).start()
                send_request(*request)
                receiver.stop_process()
                receiver.start_process()
                cluster.wait_until_ready()
            else:
                send_request(*request, timeout=60 if IS_CONTROL else delay)
            time.sleep(2)
            record = require_success(port, ADMINISTRATOR, "GET", f"/_security/api_key?id={key_id}")[
                "api_keys"
            ][0]
            if not record["invalidated"]:
                continue
            time.sleep(4)
            if IS_CONTROL or send_request(port, key, "GET", "/acme-logs/_count").status == 200:
                break
        else:
            return True, "a key that is listed as invalidated gets 401", "it did in every attempt"
        time.sleep(WAIT_SECONDS)
        statuses = [
            send_request(port, key, "GET", "/acme-logs/_search").status,
            send_request(port, key, "POST", "/acme-logs/_doc", {"message": "after the invalidation"}).status,
        ]
        return (
            statuses == [401, 401],
            f"a search and a write get [401, 401] over {WAIT_SECONDS} s after the key is listed as invalidated",
            f"{statuses} in attempt {attempt + 1}",
        )


run_check(check_behaviour)
