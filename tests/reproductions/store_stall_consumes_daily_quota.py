"""Bulks that were never stored do not consume an API key's daily quota.

During a store stall, a client sends one bulk of 500 lines three times with a timeout of 0.5 s. No attempt is stored.
After the stall the key, whose `max_lines_per_day` is 1,000, can still write. In the control the client waits for each
refusal instead of disconnecting.
"""

import time

from known_support import KnownCluster, count_documents, create_api_key, require_success, send_http
from local_cluster import encode_bulk
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[int, int]:
    with KnownCluster(has_secret=True) as cluster:
        port = cluster.get_node("searcher").port
        _, key_header = create_api_key(port, ["create_doc"], {"max_lines_per_day": 1000})
        require_success(port, "POST", "/logs/_doc", {"n": 0}, key_header)
        cluster.set_store_faults({"stall_ms": 60_000})
        # The owner admits no write once the store has been silent for 2 s.
        time.sleep(2.3)
        body = encode_bulk([{"create": {}}, {"n": 1}] * 500)
        timeout = 30.0 if is_control else 0.5
        print(
            "attempts:",
            [send_http(port, "POST", "/logs/_bulk", body, key_header, timeout).status for _ in range(3)],
        )
        cluster.set_store_faults({"stall_ms": 0})
        cluster.wait_until_ready()
        stored_count = count_documents(port, "logs")
        if stored_count != 1:
            raise RuntimeError(f"expected 1 stored line, actual {stored_count}")
        require_success(port, "GET", "/", None, key_header)
        response = send_http(port, "POST", "/logs/_doc", {"n": 2}, key_header)
        print(f"{stored_count} line is stored; the next write: {response.status} {response.body!s:.250}")
        return 201, response.status


if __name__ == "__main__":
    run_script(check_behaviour)
