"""The memory of `dunlin tail` does not grow with the documents.

Trigger: 400 documents of 1 MiB with one timestamp, which a page of 5,000 hits would hold at once. The control's have 1 KiB.
"""

import json
import re
import subprocess
import threading
import time
from itertools import islice
from pathlib import Path
from typing import Any

from clients_support import create_command
from known_support import KnownCluster, index_documents, select_differences
from script_support import run_script

DOCUMENT_COUNT = 400
TIMEOUT_SECONDS = 180


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        source = {"@timestamp": int(time.time() * 1000), "text": "x" * (1 << (10 if is_control else 20))}
        for start in range(0, DOCUMENT_COUNT, 10):
            index_documents(port, "logs", {n: source | {"n": n} for n in range(start, start + 10)})
        command = create_command(port, "tail", "--since=1h", "--json")
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            timer = threading.Timer(TIMEOUT_SECONDS, process.kill)
            timer.start()
            try:
                numbers = sorted(json.loads(line)["n"] for line in islice(process.stdout, DOCUMENT_COUNT))
                process_status = Path(f"/proc/{process.pid}/status").read_text()
            finally:
                timer.cancel()
                process.kill()
        peak_mb = int(re.findall(r"VmHWM:\s*(\d+)", process_status)[0]) >> 10
        print(f"peak: {peak_mb} MiB")
        actual = {
            "is complete": numbers == list(range(DOCUMENT_COUNT)),
            "holds less than all documents": peak_mb < DOCUMENT_COUNT,
        }
        return select_differences(dict.fromkeys(actual, True), actual)


if __name__ == "__main__":
    run_script(check_behaviour)
