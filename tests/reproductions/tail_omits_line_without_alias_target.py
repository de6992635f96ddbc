"""`dunlin tail` prints every new line.

Trigger: `@timestamp` is a field alias, and a new line lacks its target. In the control it has the target.
"""

# Expected failure: always

import subprocess
from collections.abc import Iterator
from pathlib import Path

from clients_support import create_command, get_api_port
from control_support import Check, require_success, run_with_control
from local_cluster import LocalCluster
from script_support import wait_until
from web_page_support import format_timestamp


def list_checks(cluster: LocalCluster, is_control: bool) -> Iterator[Check]:
    port = get_api_port(cluster)
    properties = {"time": {"type": "date"}, "@timestamp": {"type": "alias", "path": "time"}}
    require_success(port, "PUT", "/logs", {"mappings": {"properties": properties}})
    output_path = Path(cluster.directory, "tail.txt")
    command = create_command(port, "tail", "--index=logs", "--since=1h")
    with output_path.open("w") as output_file, subprocess.Popen(command, stdout=output_file) as process:
        try:
            for message in ["first", "second", "third", "fourth"]:
                has_target = is_control or message != "second"
                line = {"message": message, **({"time": format_timestamp()} if has_target else {})}
                require_success(port, "PUT", f"/logs/_doc/{message}?refresh=true", line)
                if has_target and not wait_until(lambda text=message: text in output_path.read_text(), 120):
                    raise TimeoutError(f"dunlin tail did not print the line {message!r}")
        finally:
            process.kill()
    yield "the second line is printed", True, "second" in output_path.read_text()


run_with_control(list_checks)
