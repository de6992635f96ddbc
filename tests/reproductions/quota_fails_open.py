"""A key exceeds a quota by at most about 10 s of writes and one request.

Trigger: the store's `usage` prefix does not answer, while a key with `max_stored_bytes` writes for 45 s.
The control has no fault.
"""

import os
import time
from typing import Any

from known_support import KnownCluster, create_api_key, send_http
from local_cluster import encode_bulk
from script_support import run_script

WRITE_SECONDS = 45


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_secret=True) as cluster:
        port = cluster.get_node("searcher").port
        _, key_header = create_api_key(port, ["create_doc"], {"max_stored_bytes": 10_000})
        cluster.set_store_faults({"slow_prefixes": {} if is_control else {"usage": 600_000}})
        start_time, accepted_bytes = time.monotonic(), 0
        while time.monotonic() - start_time < WRITE_SECONDS:
            body = encode_bulk([{"create": {}}, {"message": os.urandom(50_000).hex()}])
            response = send_http(port, "POST", "/logs/_bulk", body, key_header)
            if response.status == 429 and "quota" in str(response.body):
                break
            accepted_bytes += len(body) * (response.status == 200)
            time.sleep(0.5)
        print(
            f"{accepted_bytes} bytes were accepted in {time.monotonic() - start_time:.0f} s, with a quota of 10000"
        )
        return {"last_status": 429}, {"last_status": response.status}


if __name__ == "__main__":
    run_script(check_behaviour)
