"""If a bulk's document line is empty, the next action line is stored as that document.

Trigger: an `index` action with an empty document, as `elasticsearch.helpers.bulk(client, open(path))`
sends for each blank line of a file. After two such actions, or one before a `delete`, the bulk returns 200
with `"errors": false` and fewer items than actions. Here the stored document 1 is overwritten with the
text of the `delete` action, and document 2 is not deleted. After one such action before an `index`, the
whole bulk gets a 400. In Elasticsearch only the empty item fails.

Cause: `parse_bulk` (crates/dunlin-api/src/write/bulk.rs) removes blank lines before it pairs actions with
documents.

`--control` sends an invalid document in place of the empty one.
"""

# Expected failure: always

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
