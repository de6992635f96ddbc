"""`dunlin tail` prints a line with one time once (docs/command-line.md).

Trigger: `@timestamp` is an alias of a `date` in one index, and of a `float` in another.
With --control the second target is a `double`.
"""

import collections
import json
import random
import subprocess
from pathlib import Path

from clients_support import create_command, get_api_port
from local_cluster import LocalCluster, encode_bulk, send_with_retries
from script_support import run_script, wait_until

START_MILLISECONDS = 1_767_225_600_000


def list_repeated_messages(is_control: bool) -> tuple[object, object]:
    generator = random.Random(1)
    with LocalCluster() as cluster:
        port, output_path = get_api_port(cluster), Path(cluster.directory) / "tail.out"
        for field_type in ("date", "double" if is_control else "float"):
            properties = {"time": {"type": field_type}, "@timestamp": {"type": "alias", "path": "time"}}
            send_with_retries(port, "PUT", f"/logs-{field_type}", {"mappings": {"properties": properties}})
            items: list[object] = []
            for number in range(200):
                value = START_MILLISECONDS + generator.randrange(300_000)
                items += [{"index": {}}, {"message": f"{field_type} {number}", "time": value}]
            send_with_retries(port, "POST", f"/logs-{field_type}/_bulk", encode_bulk(items))
        send_with_retries(port, "POST", "/logs-date/_doc", {"message": "last", "time": "2026-02-01"})
        command = create_command(port, "tail", "--since=2020-01-01", "--json")
        with output_path.open("w") as output, subprocess.Popen(command, stdout=output) as process:
            is_printed = wait_until(lambda: "\n" in output_path.read_text().partition("last")[2], 120)
            # A later poll can repeat lines too.
            send_with_retries(port, "POST", "/logs-date/_doc", {"message": "sentinel", "time": "2026-02-02"})
            is_printed &= wait_until(lambda: "\n" in output_path.read_text().partition("sentinel")[2], 120)
            process.kill()
        assert is_printed
        counts = collections.Counter(json.loads(line)["message"] for line in output_path.open())
        return (402, 402), (len(counts), counts.total())


run_script(list_repeated_messages)
