"""A deletion of several pipelines that gets 404 deletes none.

Trigger: one name in the list does not exist. The control deletes index templates in the same way.
"""

from local_cluster import LocalCluster, send_with_retries
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[list[int], list[int]]:
    path = "/_index_template/logs" if is_control else "/_ingest/pipeline/logs"
    body = {"index_patterns": ["logs-*"]} if is_control else {"processors": []}
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        assert send_with_retries(port, "PUT", path, body).status == 200
        deletion = send_with_retries(port, "DELETE", f"{path},missing")
        return [404, 200], [deletion.status, send_with_retries(port, "GET", path).status]


run_script(check_behaviour)
