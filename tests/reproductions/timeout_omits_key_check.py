"""A search's `timeout` covers the check of its API key, and all searches of an `_msearch`.

Trigger: the store is down, so the catalog confirms no key and no wildcard. The control stops before the outage.
"""

# Duration: 10 s

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, create_api_key, index_documents, send_http
from local_cluster import encode_bulk
from script_support import run_script

# Without the fix, each takes 8 s or more.
MAX_SECONDS = 4


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_secret=True) as cluster, ThreadPoolExecutor() as executor:
        port = cluster.get_node("searcher").port
        index_documents(port, "logs", {"1": {"message": "line"}})
        _, key_header = create_api_key(port, ["read"])
        assert send_http(port, "GET", "/logs/_search", None, key_header).status == 200
        if not is_control:
            cluster.set_store_faults({"outage": True})
            time.sleep(5)
        requests = {
            "parameter": ("/logs/_search?timeout=300ms", {}, key_header),
            "body": ("/logs/_search", {"timeout": "300ms"}, key_header),
            "msearch": ("/_msearch", encode_bulk([{"index": "log*"}, {"timeout": "500ms"}] * 112), {}),
        }
        responses = list(executor.map(lambda request: send_http(port, "POST", *request), requests.values()))
    print([(response.status, round(response.end_time - response.start_time, 2)) for response in responses])
    key_status = 200 if is_control else 503
    actual = [
        (response.status, response.end_time - response.start_time < MAX_SECONDS) for response in responses
    ]
    return [(key_status, True), (key_status, True), (200, True)], actual


if __name__ == "__main__":
    run_script(check_behaviour)
