"""A copy by the elasticdump commands of docs/clients.md keeps the time of each line (L16, W16).

Trigger: a line without `@timestamp`, as rsyslog's default template writes it. Its arrival time
is not in `_source`. With --control the line has an `@timestamp`.
"""

from clients_support import get_api_port
from elasticdump_support import copy_index
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script


def read_line_time(port: int, index: str) -> object:
    response = send_with_retries(
        port, "POST", f"/{index}/_search?wait_for_writes=true", {"fields": ["@timestamp"]}
    )
    return response.body["hits"]["hits"][0]["fields"]["@timestamp"]


def copy_line(is_control: bool) -> tuple[object, object]:
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        document = {"message": "card declined"} | (
            {"@timestamp": "2026-01-02T03:04:05Z"} if is_control else {}
        )
        send_with_retries(port, "POST", "/logs-app/_doc?refresh=true", document)
        copy_index(cluster)
        return read_line_time(port, "logs-app"), read_line_time(port, "logs-copy")


run_script(copy_line)
