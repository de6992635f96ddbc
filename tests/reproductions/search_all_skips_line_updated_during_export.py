"""`dunlin search --all` prints a document once even if it is rewritten during the export.

Trigger: while the export runs, a client repeats a write with the same `_id`, as a shipper's retry or a
repeated elasticdump import does. One document has no `@timestamp` and gets a later time; the time of
another equals that of the cursor.

`--control` omits the repeated write.
"""

import json
import subprocess
from collections import Counter
from collections.abc import Callable
from typing import Any

from clients_support import create_command, get_api_port
from local_cluster import LocalCluster, encode_bulk, send_with_retries
from script_support import run_script

DOCUMENT_COUNT = 6_000


def write_documents(
    port: int, index: str, numbers: list[int] | range, create_members: Callable[..., Any]
) -> None:
    lines = []
    for number in numbers:
        lines += [
            {"index": {"_id": str(number)}},
            {"number": number, "padding": "x" * 100} | create_members(number),
        ]
    send_with_retries(port, "POST", f"/{index}/_bulk?refresh=true", encode_bulk(lines))


def compute_results(is_control: bool) -> tuple[Any, Any]:
    cases = [
        ("arrival-time", 5_000, lambda number: {}),
        ("own-time", 1_500, lambda number: {"@timestamp": f"2026-01-05T08:00:0{number // 2_500}Z"}),
    ]
    print_counts = {}
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for index, rewritten_number, create_members in cases:
            write_documents(port, index, range(DOCUMENT_COUNT), create_members)
            command = create_command(port, "search", "--all", "--json", f"--index={index}")
            with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
                # The first page exceeds the pipe's buffer, so the command waits before its second page.
                lines = [process.stdout.readline()]
                if not is_control:
                    write_documents(port, index, [rewritten_number], create_members)
                lines += process.stdout.readlines()
            if process.returncode != 0:
                raise RuntimeError(f"dunlin search exited with {process.returncode}")
            print_counts[index] = Counter(json.loads(line)["number"] for line in lines)[rewritten_number]
    return dict.fromkeys(print_counts, 1), print_counts


run_script(compute_results)
