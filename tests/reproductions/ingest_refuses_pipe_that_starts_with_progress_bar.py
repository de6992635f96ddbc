r"""`dunlin ingest -` accepts a pipe whose first read has a CR and no LF yet.

Trigger: a job whose first output is a progress bar, such as `\rloading 10%`.

`--control` writes all bytes at once.
"""

import subprocess
import time
from typing import Any

from clients_support import count_documents, create_command, get_api_port
from local_cluster import LocalCluster
from script_support import run_script

FIRST_PART, SECOND_PART = b"\rloading 10%", b"\rloading 100%\nstarted\n"


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        command = create_command(port, "ingest", "-", "--index=app")
        process = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0)
        process.stdin.write(FIRST_PART + SECOND_PART if is_control else FIRST_PART)
        time.sleep(2)
        process.communicate(b"" if is_control else SECOND_PART, timeout=60)
        actual = {"exit_status": process.returncode, "stored_count": count_documents(port, "app")}
    return {"exit_status": 0, "stored_count": 2}, actual


run_script(compute_results)
