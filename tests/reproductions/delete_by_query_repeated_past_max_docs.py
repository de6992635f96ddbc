"""`_delete_by_query` deletes at most `max_docs`, also for a client with libcurl's headers.

Trigger: a store outage of 12 s during the request, which has no `User-Agent`, `Accept: */*` and
`Content-Type: application/json; charset=utf-8`. libcurl, PHP's curl extension and Rust's reqwest send the
first two by default. The client sends one request.

`--control` omits the charset.
"""

import http.client
import json
import time
from typing import Any

from clients_support import count_documents, get_api_port
from local_cluster import LocalCluster, encode_bulk, send_with_retries
from script_support import run_script

DOCUMENT_COUNT = 120_000
MAX_DOCS = 50_000
OUTAGE_SECONDS = 12


def compute_results(is_control: bool) -> tuple[Any, Any]:
    headers = {
        "Accept": "*/*",
        "Content-Type": "application/json" + ("" if is_control else "; charset=utf-8"),
    }
    with LocalCluster(profile="cloud") as cluster:
        port = get_api_port(cluster)
        body = encode_bulk([{"index": {}}, {"message": "line"}]) * DOCUMENT_COUNT
        send_with_retries(port, "POST", "/app/_bulk?refresh=true&filter_path=errors", body)
        initial_count = count_documents(port, "app")
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=120)
        query = json.dumps({"query": {"match_all": {}}, "max_docs": MAX_DOCS})
        connection.request("POST", "/app/_delete_by_query", query, headers)
        deadline = time.monotonic() + 30
        while count_documents(port, "app") == initial_count:
            if time.monotonic() > deadline:
                raise TimeoutError("_delete_by_query deleted nothing in 30 s")
        cluster.set_store_faults({"outage": True})
        time.sleep(OUTAGE_SECONDS)
        cluster.set_store_faults({"outage": False})
        try:
            response = connection.getresponse()
            print(response.status, response.read().decode()[:200])
        except http.client.RemoteDisconnected:
            print("the connection was closed")
        deleted_count = initial_count - count_documents(port, "app")
    expected = f"at most {MAX_DOCS} deleted"
    return expected, expected if deleted_count <= MAX_DOCS else f"{deleted_count} deleted"


run_script(compute_results)
