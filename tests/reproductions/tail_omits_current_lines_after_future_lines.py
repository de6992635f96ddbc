"""`dunlin tail` prints a line that arrives on time, whatever the times of the other lines.

Trigger: a host whose clock is a year ahead has written a line every 5 s for 70 hours.
The control has 60 hours of those lines.
"""

import subprocess
import time
from pathlib import Path
from typing import Any

from clients_support import create_command, get_api_port
from local_cluster import LocalCluster, encode_bulk, send_with_retries
from script_support import run_script, wait_until

YEAR_MILLISECONDS = 365 * 86_400_000


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port, future_time = get_api_port(cluster), int(time.time() * 1000) + YEAR_MILLISECONDS

        def write_lines(message: str, times: list[int]) -> None:
            pairs = [
                ({"index": {"_id": str(value)}}, {"@timestamp": value, "message": message}) for value in times
            ]
            body = encode_bulk(line for pair in pairs for line in pair)
            assert not send_with_retries(port, "POST", "/logs/_bulk?refresh=true", body).body["errors"]

        line_count = (60 if is_control else 70) * 720
        write_lines("future", [future_time - 5000 * number for number in range(line_count)])
        output_path = Path(cluster.directory) / "tail.ndjson"
        command = create_command(port, "tail", "--index=logs", "--json")
        with output_path.open("w") as output, subprocess.Popen(command, stdout=output) as process:
            try:
                assert wait_until(lambda: output_path.read_text().count('"future"') == line_count, 120)
                write_lines("current", [int(time.time() * 1000)])
                # The poll that prints the second sentinel starts after the write of the current line.
                for number in (1, 2):
                    write_lines(f"sentinel {number}", [future_time + number])
                    assert wait_until(
                        lambda number=number: f"sentinel {number}" in output_path.read_text(), 120
                    )
            finally:
                process.kill()
        return "1 current lines", f"{output_path.read_text().count('current')} current lines"


run_script(check_behaviour)
