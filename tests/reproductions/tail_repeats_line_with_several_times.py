"""`dunlin tail` prints each line once (docs/command-line.md).

Trigger: `@timestamp` is a field alias, and a line's target has values in two time buckets.

With --before-since its least value is before `--since`. With --control the target has one value.
"""

# Variants: --before-since

import json
import select
import subprocess
import sys
import time

from clients_support import create_command, get_api_port
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script


def list_printed_numbers(is_control: bool) -> tuple[object, object]:
    mappings = {"properties": {"time": {"type": "date"}, "@timestamp": {"type": "alias", "path": "time"}}}
    least_time = "2019-01-01" if "--before-since" in sys.argv else "2025-01-01"
    times = ["2025-01-01"] if is_control else [least_time, "2025-02-01"]
    numbers = []
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        assert send_with_retries(port, "PUT", "/logs", {"mappings": mappings}).status == 200
        command = create_command(port, "tail", "--since=2020-01-01", "--json")
        # With `bufsize=0`, `readline` buffers no line that `select` would miss.
        with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0) as process:
            for number, value in enumerate([times, "2025-03-01", "2025-04-01"]):
                send_with_retries(port, "PUT", f"/logs/_doc/{number}", {"n": number, "time": value})
                while number not in numbers:
                    if not select.select([process.stdout], [], [], 120)[0]:
                        process.kill()
                        raise TimeoutError(f"dunlin tail did not print line {number} within 120 s")
                    numbers.append(json.loads(process.stdout.readline())["n"])
                # A poll without a new line reads the second bucket alone.
                time.sleep(2)
            process.kill()
    return [0, 1, 2], numbers


run_script(list_printed_numbers)
