"""`dunlin ingest -` sends a container's last stderr line while its stdout is busy.

Trigger: a pipe of CRI lines with one stderr line, and then a stdout line every 100 ms.

`--control` writes the error line to stdout.
"""

import datetime
import subprocess
import time
from typing import Any

from clients_support import count_documents, create_command, get_api_port
from local_cluster import LocalCluster
from script_support import run_script

STDOUT_LINE_COUNT = 100
LINE_INTERVAL_SECONDS = 0.1


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        process = subprocess.Popen(create_command(port, "ingest", "-", "--index=app"), stdin=subprocess.PIPE)

        def write_line(stream: str, text: str) -> None:
            now = datetime.datetime.now(datetime.UTC).isoformat()
            process.stdin.write(f"{now} {stream} F {text}\n".encode())
            process.stdin.flush()

        try:
            write_line("stdout" if is_control else "stderr", "FATAL database is unreachable")
            for number in range(STDOUT_LINE_COUNT):
                time.sleep(LINE_INTERVAL_SECONDS)
                write_line("stdout", f"GET /orders/{number} 500")
        finally:
            process.terminate()
            process.wait()
        stdout_count = count_documents(port, "app", {"match": {"message": "orders"}})
        if stdout_count < STDOUT_LINE_COUNT // 2:
            raise RuntimeError(f"only {stdout_count} of {STDOUT_LINE_COUNT} stdout lines were stored")
        print(f"{stdout_count} later stdout lines are stored")
        error_count = count_documents(port, "app", {"match": {"message": "FATAL"}})
    return "1 FATAL line after 10 s", f"{error_count} FATAL line after 10 s"


run_script(compute_results)
