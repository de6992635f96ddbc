"""An API key far below its `searches_per_second` never gets a 429 that names that limit, however long a request runs.

The key has the default limit of 10,000 searches per second, and a second client of the key sends 5 searches per second
to the same node. Two requests last over 2 s: a `_delete_by_query` of 150,000 documents, and a search whose body arrives
after 3 s. The control has no second client.
"""

import http.client
import threading
import time

from known_support import KnownCluster, create_api_key, load_numbered_documents, require_success, send_http
from script_support import run_script

DOCUMENT_COUNT = 150_000


def send_periodic_searches(port: int, key_header: dict[str, str], stop_event: threading.Event) -> None:
    while not stop_event.wait(0.2):
        send_http(port, "GET", "/other/_count", None, key_header)


def send_delayed_body(port: int, key_header: dict[str, str]) -> int:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    connection.request("POST", "/other/_search", None, {**key_header, "Content-Length": "2"})
    time.sleep(3)
    connection.send(b"{}")
    response = connection.getresponse()
    print("search:", response.status, response.read()[:200])
    return response.status


def check_behaviour(is_control: bool) -> tuple[dict[str, int], dict[str, int]]:
    with KnownCluster(has_secret=True, profile="cloud") as cluster:
        port, stop_event = cluster.get_node("searcher").port, threading.Event()
        _, key_header = create_api_key(port, ["read", "write"])
        load_numbered_documents(port, "logs", DOCUMENT_COUNT)
        require_success(port, "PUT", "/other/_doc/1", {"n": 0})
        if not is_control:
            threading.Thread(
                target=send_periodic_searches, args=(port, key_header, stop_event), daemon=True
            ).start()
        deletion = send_http(
            port, "POST", "/logs/_delete_by_query", {"query": {"match_all": {}}}, key_header, 120
        )
        print(
            f"deletion: {deletion.status} after {deletion.end_time - deletion.start_time:.1f} s: {deletion.body}"
        )
        search_status = send_delayed_body(port, key_header)
        stop_event.set()
        actual = {"deletion": deletion.status, "search": search_status}
        return dict.fromkeys(actual, 200), actual


if __name__ == "__main__":
    run_script(check_behaviour)
