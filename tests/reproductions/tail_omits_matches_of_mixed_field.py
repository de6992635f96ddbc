"""`dunlin tail` prints each matching line after its start (L12).

Trigger: `NOT user_id:*`, where `user_id` is a number in one line and "" in lines that are over 5 s later.
`dunlin search` with the same query and `--since` prints them, and `tail` prints none.

With --control all lines have one timestamp.
"""

import subprocess
import time
from pathlib import Path

from clients_support import create_command, get_api_port, search_documents
from local_cluster import LocalCluster, encode_bulk, send_with_retries
from script_support import run_script, wait_until

MATCH_COUNT = 20
QUERY_ARGUMENTS = ["NOT user_id:*", "--since=1h"]


def count_printed_lines(is_control: bool) -> tuple[int, int]:
    with LocalCluster() as cluster:
        port, now_milliseconds = get_api_port(cluster), int(time.time() * 1000)
        lines = [{"@timestamp": now_milliseconds - (0 if is_control else 10_000), "user_id": 42}]
        lines += [{"@timestamp": now_milliseconds, "user_id": ""}] * MATCH_COUNT
        body = encode_bulk(item for line in lines for item in ({"index": {}}, line))
        assert not send_with_retries(port, "POST", "/logs/_bulk?refresh=true", body).body["errors"]
        assert len(search_documents(port, "logs", *QUERY_ARGUMENTS)) == MATCH_COUNT
        output_path = Path(cluster.directory, "tail.out")
        command = create_command(port, "tail", "--index=logs", *QUERY_ARGUMENTS)
        with output_path.open("w") as output_file, subprocess.Popen(command, stdout=output_file) as process:
            wait_until(lambda: output_path.read_text().count("\n") >= MATCH_COUNT, 15)
            process.kill()
        return MATCH_COUNT, output_path.read_text().count("\n")


run_script(count_printed_lines)
