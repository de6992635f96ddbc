"""A command reports a write error without a panic.

Trigger: its output goes to /dev/full. In the control it goes to /dev/null.
"""

import subprocess
from collections.abc import Iterator
from pathlib import Path

from clients_support import create_command, get_api_port
from control_support import Check, run_with_control
from local_cluster import LocalCluster


def list_checks(cluster: LocalCluster, is_control: bool) -> Iterator[Check]:
    path = Path(cluster.directory, "input.log")
    path.write_text("2026-03-04T10:15:00Z started\n")
    command = create_command(get_api_port(cluster), "ingest", str(path), "--index=logs")
    with open("/dev/null" if is_control else "/dev/full", "w") as output_file:
        result = subprocess.run(command, stdout=output_file, stderr=output_file, timeout=120, check=False)
    yield "the exit status", 0 if is_control else 1, result.returncode


run_with_control(list_checks)
