"""`dunlin search --all` continues on a new point in time whenever one is lost.

Trigger: a cleanup job deletes 100 indexes without a match, one by one, during the export.
The control deletes one index.
"""

import subprocess
import threading
from typing import Any

from clients_support import create_command, encode_lines, get_api_port, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

LINE_COUNT, INDEX_COUNT = 100_000, 100


def delete_indexes(port: int, index_count: int) -> None:
    for number in range(index_count):
        send_with_retries(port, "DELETE", f"/old-{number}")


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        lines = encode_lines({"number": number, "message": "card declined"} for number in range(LINE_COUNT))
        ingest_content(cluster, "app", lines).check_returncode()
        for number in range(INDEX_COUNT):
            send_with_retries(port, "POST", f"/old-{number}/_doc", {"message": "unrelated"})
        command = create_command(port, "search", "declined", "--all", "--json")
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            output = process.stdout.readline()
            thread = threading.Thread(target=delete_indexes, args=(port, 1 if is_control else INDEX_COUNT))
            thread.start()
            output += process.stdout.read()
            thread.join()
    return (0, LINE_COUNT), (process.returncode, output.count("\n"))


run_script(compute_results)
