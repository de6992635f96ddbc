"""`dunlin search --all` prints every match, and outlasts a restart within `--retry-seconds` (L3, L10).

Trigger: during the export, an index without a match is deleted, or the only searcher restarts after SIGTERM.
Cause: `write_pages` (dunlin/src/search/mod.rs) fails on the 404 of its point in time.
The control has neither event.
"""

import signal
import subprocess
from typing import Any

from clients_support import create_command, encode_lines, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

LINE_COUNT = 20_000


def compute_results(is_control: bool) -> tuple[Any, Any]:
    results = {}
    with LocalCluster() as cluster:
        lines = encode_lines([{"number": number, "message": "card declined"} for number in range(LINE_COUNT)])
        ingest_content(cluster, "app", lines).check_returncode()
        ingest_content(cluster, "other", "unrelated\n").check_returncode()
        port, searcher = (
            cluster.list_running_nodes("indexer")[0].port,
            cluster.list_running_nodes("searcher")[0],
        )
        for event in ["index deletion", "searcher restart"]:
            command = create_command(port, "search", "declined", "--all", "--json")
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
                # The full pipe blocks the command within its first page.
                output = process.stdout.readline()
                if not is_control and event == "index deletion":
                    send_with_retries(port, "DELETE", "/other")
                elif not is_control:
                    searcher.stop_process(signal.SIGTERM)
                    searcher.start_process()
                    cluster.wait_until_ready()
                output += process.stdout.read()
            results[event] = (process.returncode, output.count("\n"))
    return dict.fromkeys(results, (0, LINE_COUNT)), results


run_script(compute_results)
