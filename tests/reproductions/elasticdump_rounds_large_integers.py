"""An export and an import with the elasticdump commands of docs/clients.md keep each line's values (L16, W9).

Trigger: an integer above 2^53, such as a 64-bit id or a time in nanoseconds. The copy has another number, and both
commands exit with 0.

With --control the commands have that flag.
"""

from clients_support import get_api_port
from elasticdump_support import copy_index
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

LINE = {
    "@timestamp": "2026-01-02T03:04:05Z",
    "order_id": 1541815603606036481,
    "time_ns": 1767323045123456789,
    "ratio": 0.25,
}


def copy_line(is_control: bool) -> tuple[object, object]:
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        send_with_retries(port, "PUT", "/logs-app/_doc/1?refresh=true", LINE)
        copy_index(cluster, *["--support-big-int"] * is_control)
        return LINE, send_with_retries(port, "GET", "/logs-copy/_source/1").body


run_script(copy_line)
