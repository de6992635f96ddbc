"""The memory of `dunlin search --all` does not grow with the documents (docs/command-line.md).

Trigger: 400 documents of 1 MiB, which a page of 2,000 hits would hold at once. The control's have 1 KiB.
"""

import json
import os
import subprocess
from typing import Any

from known_support import KnownCluster, index_documents, select_differences
from script_support import run_script

DOCUMENT_COUNT = 400


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port, text = cluster.get_node("searcher").port, "x" * (1 << (10 if is_control else 20))
        for start in range(0, DOCUMENT_COUNT, 10):
            index_documents(port, "logs", {n: {"n": n, "text": text} for n in range(start, start + 10)})
        command = [os.environ["DUNLIN_BINARY"], "search", f"--url=http://127.0.0.1:{port}", "--all", "--json"]
        process = subprocess.Popen(command, stdout=subprocess.PIPE)
        numbers = sorted(json.loads(line)["n"] for line in process.stdout)
        _, status, usage = os.wait4(process.pid, 0)
        peak_mb = usage.ru_maxrss >> 10
        print(f"peak: {peak_mb} MiB")
        actual = {
            "is complete": status == 0 and numbers == list(range(DOCUMENT_COUNT)),
            "holds less than all documents": peak_mb < DOCUMENT_COUNT,
        }
        return select_differences(dict.fromkeys(actual, True), actual)


if __name__ == "__main__":
    run_script(check_behaviour)
