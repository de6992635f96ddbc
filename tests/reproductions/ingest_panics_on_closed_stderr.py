"""`dunlin ingest` stores the lines that are not refused, and exits with 1 (L1, L5).

Trigger: the reader of standard error has exited, as in `dunlin ingest FILE 2>&1 | head`. The report of a refused line
panics, and most other lines are not stored. Control: the read end of the pipe stays open.
"""

import os
import subprocess
from pathlib import Path
from typing import Any

from clients_support import count_documents, create_command, get_api_port
from local_cluster import LocalCluster
from script_support import run_script

LINE_COUNT = 200_000


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port, input_path = get_api_port(cluster), Path(cluster.directory) / "input.ndjson"
        input_path.write_text('{"@timestamp":"invalid"}\n' + '{"message":"valid"}\n' * LINE_COUNT)
        read_descriptor, write_descriptor = os.pipe()
        if not is_control:
            os.close(read_descriptor)
        command = create_command(port, "ingest", input_path, "--index=logs")
        result = subprocess.run(command, stderr=write_descriptor, check=False)
        return (1, LINE_COUNT), (result.returncode, count_documents(port, "logs"))


run_script(check_behaviour)
