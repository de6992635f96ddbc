"""Every bulk of winston-elasticsearch gets a 400, so a Node.js service that uses it stores no line.

Trigger: the action line `{"index":{"_index":"app"},"attempts":0}`, which that transport always sends
(0.19, with its defaults and with `dataStream`). Elasticsearch 8, whose API Dunlin reports, ignores members
after the action, with a deprecation warning.

Cause: `Action::read_any_line` (crates/dunlin-api/src/write/action.rs) calls `take_only_member`.

`--control` omits `attempts`.
"""

# Expected failure: always

from typing import Any

from clients_support import count_documents, get_api_port
from local_cluster import LocalCluster, encode_bulk, send_with_retries
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    action = {"index": {"_index": "app"}} | ({} if is_control else {"attempts": 0})
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        response = send_with_retries(port, "POST", "/_bulk", encode_bulk([action, {"message": "started"}]))
        actual = {"status": response.status, "stored_count": count_documents(port, "app")}
    return {"status": 200, "stored_count": 1}, actual


run_script(compute_results)
