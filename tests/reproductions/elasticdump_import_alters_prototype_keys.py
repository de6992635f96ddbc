"""The elasticdump commands of docs/clients.md copy every key of a line unchanged.

Trigger: a key `__proto__`, and a number under `constructor`. The control uses other names.
"""

# Expected failure: always

from collections.abc import Iterator

from clients_support import get_api_port
from control_support import Check, list_sources, require_success, run_with_control
from elasticdump_support import copy_index
from local_cluster import LocalCluster


def list_checks(cluster: LocalCluster, is_control: bool) -> Iterator[Check]:
    port = get_api_port(cluster)
    prototype_key, constructor_key = ("prototype", "builder") if is_control else ("__proto__", "constructor")
    source = {"@timestamp": "2026-01-02T03:04:05Z", prototype_key: {"a": "b"}, constructor_key: 5}
    require_success(port, "PUT", "/logs-app/_doc/1?refresh=true", source)
    copy_index(cluster)
    yield "the copied line", [source], list_sources(port, "logs-copy")


run_with_control(list_checks)
