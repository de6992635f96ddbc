"""`dunlin tail` prints each matching line once, and resolves `now` at each request (L12, command-line.md).

Trigger: a line begins to match `due:<now` after a later line of its shard and time bucket was printed.
The bug does not show if the first poll comes over 10 s after the write.
Control: the two lines are written in the order in which they match.
"""

import json
import subprocess
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from clients_support import count_documents, create_command, get_api_port
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port, start_time = get_api_port(cluster), datetime.now(UTC)

        def write_line(message: str) -> None:
            due_time = datetime.now(UTC) + timedelta(seconds=10 if message == "late" else -1)
            document = {"@timestamp": start_time.isoformat(), "due": due_time.isoformat(), "message": message}
            assert send_with_retries(port, "PUT", f"/logs/_doc/{message}", document).status < 300

        for message in ("early", "late") if is_control else ("late", "early"):
            write_line(message)
        command = create_command(port, "tail", "due:<now", "--index=logs", "--since=1h", "--json")
        output_path = Path(cluster.directory) / "tail.ndjson"
        with output_path.open("w") as output, subprocess.Popen(command, stdout=output) as process:
            try:
                assert wait_until(lambda: '"early"' in output_path.read_text(), 120)
                assert wait_until(
                    lambda: count_documents(port, "logs", {"range": {"due": {"lt": "now"}}}) == 2, 120
                )
                write_line("sentinel")
                assert wait_until(lambda: '"sentinel"' in output_path.read_text(), 120)
            finally:
                process.kill()
        lines = [line for line in output_path.read_text().splitlines() if '"sentinel"' not in line]
        return ["early", "late"], sorted(json.loads(line)["message"] for line in lines)


run_script(check_behaviour)
