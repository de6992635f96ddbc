"""`dunlin tail` prints each line with a time after its start (docs/command-line.md).

Trigger: `@timestamp` is an alias of a `float`. With --evicted it is an alias of a `date`, and a new line also has a time
in an evicted bucket.
Cause: only the bucket of the line's sort value printed it, and the command did not read that bucket.
With --control the target is a `long`, or the new line has one time.
"""

# Variants: --evicted

import subprocess
import sys
from pathlib import Path

from clients_support import create_command, get_api_port
from local_cluster import LocalCluster, encode_bulk, send_with_retries
from script_support import run_script, wait_until

START_MILLISECONDS = 1_767_225_600_000
BUCKET_COUNT = 50_100


def check_line_printed(is_control: bool) -> tuple[object, object]:
    is_evicted = "--evicted" in sys.argv
    field_type = "date" if is_evicted else "long" if is_control else "float"
    properties = {"time": {"type": field_type}, "@timestamp": {"type": "alias", "path": "time"}}
    times = [START_MILLISECONDS + 5_000 * number for number in range(BUCKET_COUNT if is_evicted else 1)]
    with LocalCluster() as cluster:
        port, output_path = get_api_port(cluster), Path(cluster.directory) / "tail.out"
        send_with_retries(port, "PUT", "/logs", {"mappings": {"properties": properties}})
        items = [item for time in times for item in ({"index": {}}, {"time": time})]
        send_with_retries(port, "POST", "/logs/_bulk", encode_bulk(items))
        command = create_command(port, "tail", "--since=2020-01-01", "--json")
        with (
            output_path.open("w") as output,
            subprocess.Popen(command, stdout=output, stderr=output) as process,
        ):
            try:
                assert not is_evicted or wait_until(lambda: "moves forward" in output_path.read_text(), 180)
                value = [times[0], times[-1]] if is_evicted and not is_control else times[-1]
                send_with_retries(port, "PUT", "/logs/_doc/new", {"message": "new line", "time": value})
                is_printed = wait_until(lambda: "new line" in output_path.read_text(), 60)
                return (True, None), (is_printed, process.poll())
            finally:
                process.kill()


run_script(check_line_printed)
