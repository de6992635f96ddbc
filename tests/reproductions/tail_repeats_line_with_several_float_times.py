"""`dunlin tail` prints each line once (docs/command-line.md).

Trigger: `@timestamp` is an alias of a `float`, and a line has values in two time buckets.
Cause: the sort value does not identify the bucket of the least value, so each bucket prints the line.
With --control the target is a `long`.
"""

import json
import subprocess
from pathlib import Path

from clients_support import create_command, get_api_port
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script, wait_until


def list_printed_messages(is_control: bool) -> tuple[object, object]:
    field_type = "long" if is_control else "float"
    properties = {"time": {"type": field_type}, "@timestamp": {"type": "alias", "path": "time"}}
    times = {"first": [1_700_000_000_000, 1_710_000_000_000], "last": 1_720_000_000_000}
    with LocalCluster() as cluster:
        port, output_path = get_api_port(cluster), Path(cluster.directory) / "tail.out"
        send_with_retries(port, "PUT", "/logs", {"mappings": {"properties": properties}})
        for message, value in times.items():
            send_with_retries(port, "PUT", f"/logs/_doc/{message}", {"message": message, "time": value})
        command = create_command(port, "tail", "--since=2020-01-01", "--json")
        with output_path.open("w") as output, subprocess.Popen(command, stdout=output) as process:
            is_printed = wait_until(lambda: "\n" in output_path.read_text().partition("last")[2], 120)
            process.kill()
        assert is_printed
        lines = output_path.read_text().splitlines()
        return list(times), [json.loads(line)["message"] for line in lines]


run_script(list_printed_messages)
