"""`dunlin search` exits with 0 and prints no warning although a later page is partial and omits lines.

Trigger: the API key has `allow_stale_results`, and the store's data prefixes stall for 25 s after the first page.
`--control` uses a key without that option, with which the command retries the page.
"""

# Duration: 45 s

import json
import os
import secrets
import subprocess
import threading
import time
from typing import Any

from local_cluster import DEFAULT_HEADERS, LocalCluster, encode_bulk, send_with_retries
from script_support import run_script

CLUSTER_SECRET = "s" * 40
LINE_COUNT = 14_000
LIMIT = 8_000
STALL_SECONDS = 25
START_MILLISECONDS = 1_767_323_045_000
NODE_ARGUMENTS = ["--disk-cache-mb=128"]


def select_index(line_number: int) -> str:
    """The first pages have only lines of `logs-warm`."""
    return "logs-cold" if line_number >= 4_500 and line_number % 4 == 0 else "logs-warm"


def write_lines(port: int) -> None:
    lines: list[Any] = []
    for number in range(LINE_COUNT):
        lines.append({"index": {"_index": select_index(number)}})
        lines.append(
            {"@timestamp": START_MILLISECONDS + number, "number": number, "message": secrets.token_hex(400)}
        )
    assert not send_with_retries(port, "POST", "/_bulk?refresh=true", encode_bulk(lines)).body["errors"]


def check_export(is_control: bool) -> tuple[Any, Any]:
    os.environ["DUNLIN_CLUSTER_SECRET"] = CLUSTER_SECRET
    DEFAULT_HEADERS["Authorization"] = f"Bearer {CLUSTER_SECRET}"
    with LocalCluster(role_arguments={"indexer": NODE_ARGUMENTS, "searcher": NODE_ARGUMENTS}) as cluster:
        searcher = cluster.list_running_nodes("searcher")[0]
        roles = {"reader": {"indices": [{"names": ["logs-*"], "privileges": ["read"]}]}}
        key = {"name": "reader", "role_descriptors": roles, "allow_stale_results": not is_control}
        encoded_key = send_with_retries(searcher.port, "POST", "/_security/api_key", key).body["encoded"]
        write_lines(searcher.port)
        time.sleep(15)  # Until the shards have committed.
        for node in [cluster.list_running_nodes("indexer")[0], searcher]:
            node.stop_process()
            node.erase_disk()
            node.start_process()
        cluster.wait_until_ready()
        command = [os.environ["DUNLIN_BINARY"], "search", "--json", f"--url=http://127.0.0.1:{searcher.port}"]
        command.append(f"--api-key={encoded_key}")
        subprocess.run([*command, "--index=logs-warm", "--all"], check=True, capture_output=True)

        command += ["--index=logs-*", "--oldest-first", f"--limit={LIMIT}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
            assert process.stdout and process.stderr
            # The command blocks on the pipe while it prints its first page.
            lines = [process.stdout.readline()]
            cluster.set_store_faults({"slow_prefixes": {f"data-{index}": 60_000 for index in range(64)}})
            timer = threading.Timer(STALL_SECONDS, cluster.set_store_faults, [{"slow_prefixes": {}}])
            timer.start()
            lines += process.stdout.readlines()
            error_text = process.stderr.read()
        timer.cancel()
    omitted_count = len(set(range(LIMIT)) - {json.loads(line)["number"] for line in lines})
    print(
        f"exit status {process.returncode}; {len(lines)} lines; {omitted_count} omitted; stderr: {error_text!r}"
    )
    is_reported = process.returncode != 0 or "partial" in error_text
    return "0 lines omitted silently", f"{0 if is_reported else omitted_count} lines omitted silently"


run_script(check_export)
