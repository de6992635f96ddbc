"""The `_source` patterns of a bulk's updates do not take a node past its memory limit.

Trigger: 24,000 updates with 1,000 patterns each, in distinct lists and then in equal ones, which must be accepted.
Control: one pattern each.
"""

# Duration: 25 s

from typing import Any

from known_support import KnownCluster, require_success, send_http
from script_support import run_script

LIMIT_MB = 1_024
PATH = "/logs/_bulk?filter_path=errors"


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(
        has_secret=True, role_arguments={"indexer": [f"--memory-limit-mb={LIMIT_MB}"]}
    ) as cluster:
        node, patterns = cluster.get_node("indexer"), b"" if is_control else b',"a"' * 1_000
        require_success(node.port, "PUT", "/logs/_doc/1", {"n": 1})
        template = b'{"update":{"_id":"1"}}\n{"doc":{},"_source":["%d"' + patterns + b"]}\n"
        bodies = (b"".join(template % number for number in range(24_000)), template % 0 * 24_000)
        statuses = [send_http(node.port, "POST", PATH, body, timeout=120).status for body in bodies]
        peak_mb = node.read_peak_memory_mb()
        print(f"peak {peak_mb} MiB")
        return ([200 if is_control else 413, 200], True), (statuses, peak_mb <= LIMIT_MB)


run_script(check_behaviour)
