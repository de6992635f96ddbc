"""A bulk of winston-elasticsearch is stored.

Trigger: its action lines have a second member, `attempts`. `--control` omits it.
"""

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
