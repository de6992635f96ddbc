"""`dunlin tail --since 4d` prints lines however many time buckets they span.

Trigger: the matches have a line in over 65,536 five-second buckets.

`--control` passes `--since 2d`.
"""

import subprocess
import time
from typing import Any

from clients_support import create_command, encode_lines, get_api_port, ingest_content
from local_cluster import LocalCluster
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    now_milliseconds = int(time.time()) * 1_000
    records = ({"@timestamp": now_milliseconds - 5_000 * number} for number in range(69_000))
    with LocalCluster() as cluster:
        ingest_content(cluster, "app", encode_lines(records)).check_returncode()
        command = create_command(get_api_port(cluster), "tail", "--since=2d" if is_control else "--since=4d")
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
            first_line = process.stdout.readline()
            process.kill()
            return "a line", "a line" if first_line else process.stderr.read().strip()


run_script(compute_results)
