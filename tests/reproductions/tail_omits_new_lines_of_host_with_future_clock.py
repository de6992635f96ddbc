"""`dunlin tail` prints each new line whose timestamp is after its start.

Trigger: a host whose clock is a year ahead has written a line every 5 s for 84 hours, and writes one more.
The control has 80 hours of those lines.
"""

# Expected failure: always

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

        line_count = (80 if is_control else 84) * 720
        write_lines("earlier", [future_time - 5000 * number for number in range(line_count)])
        output_path, error_path = (
            Path(cluster.directory) / "tail.ndjson",
            Path(cluster.directory) / "tail.log",
        )
        command = create_command(port, "tail", "--index=logs", "--json")
        with (
            output_path.open("w") as output,
            error_path.open("w") as errors,
            subprocess.Popen(command, stdout=output, stderr=errors) as process,
        ):
            try:
                assert wait_until(lambda: output_path.read_text().count('"earlier"') >= 55_000, 120)
                write_lines("latest", [future_time + 5000])
                wait_until(lambda: '"latest"' in output_path.read_text(), 30)
            finally:
                process.kill()
        print(f"standard error: {error_path.read_text()!r}")
        return line_count + 1, len(output_path.read_text().splitlines())


run_script(check_behaviour)
