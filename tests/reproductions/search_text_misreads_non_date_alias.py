"""`dunlin search` prints every match, and no wrong time (L10).

Trigger: `@timestamp` is an alias of a `long`, a `double` or a `keyword` that holds milliseconds since the epoch.
Cause: `Hit::sort` (dunlin/src/search/mod.rs) requires an integer, and reads it as nanoseconds.

With --control the target is a `date`.
"""

# Expected failure: always

from clients_support import get_api_port, run_command
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script


def list_failed_cases(is_control: bool) -> tuple[object, object]:
    failed_cases = []
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for field_type in ["date"] if is_control else ["long", "double", "keyword"]:
            properties = {"time": {"type": field_type}, "@timestamp": {"type": "alias", "path": "time"}}
            send_with_retries(port, "PUT", f"/{field_type}", {"mappings": {"properties": properties}})
            send_with_retries(port, "PUT", f"/{field_type}/_doc/1?refresh=true", {"time": 1_767_225_600_000})
            result = run_command(port, "search", f"--index={field_type}")
            if not result.stdout.startswith(("2026-01-01T", "- ")):
                failed_cases.append((field_type, result.stdout or result.stderr))
    return [], failed_cases


run_script(list_failed_cases)
