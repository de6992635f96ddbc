"""An update changes only the fields that it names.

Trigger: a stored document repeats a key, as zap and logback write when a field is added twice. The control
has no repeated key.
"""

from typing import Any

from local_cluster import LocalCluster, send_with_retries
from script_support import run_script
from writes_support import require_status


def count_matches(port: int) -> int:
    return require_status(send_with_retries(port, "GET", "/events/_count?q=tag:first"), 200)["count"]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        source = b'{"tag":["first","second"]}' if is_control else b'{"tag":"first","tag":"second"}'
        require_status(send_with_retries(port, "PUT", "/events/_doc/1?refresh=true", source), 201)
        count_before = count_matches(port)
        update = {"doc": {"is_reviewed": True}}
        require_status(send_with_retries(port, "POST", "/events/_update/1?refresh=true", update), 200)
        return f"{count_before} matches of tag:first", f"{count_matches(port)} matches of tag:first"


run_script(check_behaviour)
