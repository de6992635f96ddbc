"""An empty document line in a bulk fails its own item, and the next action line is not stored as a document.

Trigger: an `index` action with an empty document before a `delete`. `--control` sends an invalid document.
"""

from typing import Any

from clients_support import get_api_port
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    body = b'{"index":{"_id":"1"}}\n%b\n{"delete":{"_id":"2"}}\n' % (b"x" if is_control else b"")
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for document_id in "12":
            send_with_retries(port, "PUT", f"/app/_doc/{document_id}", {"message": "original"})
        response = send_with_retries(port, "POST", "/app/_bulk", body)
        print(response.status, response.body)
        actual = {
            "reports_error": response.status == 400 or response.body["errors"],
            "document_1": send_with_retries(port, "GET", "/app/_source/1").body,
        }
    return {"reports_error": True, "document_1": {"message": "original"}}, actual


run_script(compute_results)
