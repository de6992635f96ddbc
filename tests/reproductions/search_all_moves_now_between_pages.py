"""`dunlin search --all` prints every match at the start of the command (docs/command-line.md).

Trigger: the query text has a range relative to `now`. While the reader of the output pauses, the matches
leave that range and as many other lines enter it.

With --control the reader does not pause.
"""

import json
import subprocess
import time
from collections import Counter

from clients_support import create_command, encode_lines, get_api_port, ingest_content
from local_cluster import LocalCluster
from script_support import run_script

MATCH_COUNT = 3_000
MATCH_EPOCH_SECONDS = 1_700_000_000
RANGE_SECONDS = 60
PAUSE_SECONDS = 12


def count_exported_lines(is_control: bool) -> tuple[object, object]:
    content = encode_lines(
        {"@timestamp": MATCH_EPOCH_SECONDS + offset_seconds, "message": message, "padding": "x" * 100}
        for offset_seconds, message in [(0, "now inside"), (RANGE_SECONDS, "now outside")] * MATCH_COUNT
    )
    with LocalCluster() as cluster:
        ingest_content(cluster, "logs", content).check_returncode()
        age_seconds = int(time.time()) - MATCH_EPOCH_SECONDS + PAUSE_SECONDS - 1
        query = f"message:now @timestamp:[now-{age_seconds}s TO now-{age_seconds - RANGE_SECONDS}s]"
        command = create_command(get_api_port(cluster), "search", query, "--all", "--json")
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            # The first page exceeds the pipe's buffer, so the command waits before its second page.
            lines = [process.stdout.readline()]
            time.sleep(0 if is_control else PAUSE_SECONDS)
            lines += process.stdout.readlines()
    line_counts = Counter(json.loads(line)["message"] for line in lines)
    return (0, {"now inside": MATCH_COUNT}), (process.returncode, line_counts)


run_script(count_exported_lines)
