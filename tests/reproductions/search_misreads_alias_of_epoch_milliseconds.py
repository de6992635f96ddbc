"""`dunlin search` selects by `--since` and exports no wrong time (L10).

Trigger: `@timestamp` is an alias of a `long` that holds milliseconds since the epoch.

With --control the target is a `date`.
"""

from clients_support import get_api_port, run_command
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script


def list_misdated_rows(is_control: bool) -> tuple[object, object]:
    target = {"type": "date" if is_control else "long"}
    properties = {"time": target, "@timestamp": {"type": "alias", "path": "time"}}
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        assert send_with_retries(port, "PUT", "/logs", {"mappings": {"properties": properties}}).status == 200
        send_with_retries(port, "PUT", "/logs/_doc/1?refresh=true", {"time": 1_767_225_600_000})
        rows = run_command(port, "search", "--csv", "--since=2025-01-01").stdout.splitlines()
    assert len(rows) == 2, rows
    return [], [row for row in rows if "1970-" in row]


run_script(list_misdated_rows)
