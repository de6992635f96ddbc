"""`--since` selects only lines from its time on, and `--until` only earlier ones (docs/command-line.md).

Trigger: a bound has a fraction of a millisecond, and lines of that millisecond are on both sides of it.

With --control the lines and the bounds are whole milliseconds.
"""

import json
import subprocess

from clients_support import create_command, encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

LINE_COUNT = 7_000


def list_failed_cases(is_control: bool) -> tuple[object, object]:
    failed_cases = []
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for field_type, year in [("date_nanos", 2026), ("date", 2026), (None, 2026), (None, 1969)]:
            index = f"{field_type or 'undeclared'}-{year}"
            if field_type:
                mappings = {"properties": {"@timestamp": {"type": field_type}}}
                assert send_with_retries(port, "PUT", f"/{index}", {"mappings": mappings}).status == 200
            step_seconds = 1e-3 if is_control else 1e-7
            times = [f"{year}-01-01T00:00:{number * step_seconds:012.9f}Z" for number in range(LINE_COUNT)]
            content = encode_lines({"@timestamp": time, "n": number} for number, time in enumerate(times))
            ingest_content(cluster, index, content).check_returncode()
            since, until = f"--since={times[2_100]}", f"--until={times[4_500]}"
            for arguments, expected_numbers in [
                ([since, until, "--all"], range(2_100, 4_500)),
                ([since, "--oldest-first", "--limit=2"], range(2_100, 2_102)),
                ([until, "--limit=2"], range(4_498, 4_500)),
                ([since, f"--until={times[2_101]}"], range(2_100, 2_101)),
                ([since, f"--until={times[2_101]}", "--context=1"], range(2_099, 2_102)),
            ]:
                try:
                    numbers = [line["n"] for line in search_documents(port, index, *arguments)]
                except RuntimeError as error:
                    print(error)
                    numbers = []
                if numbers != list(expected_numbers):
                    failed_cases.append((index, arguments))
            command = create_command(port, "tail", since, "--json", f"--index={index}")
            with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
                first_line = process.stdout.readline()
                process.kill()
            if json.loads(first_line)["n"] != 2_100:
                failed_cases.append((index, ["tail"]))
    return [], failed_cases


run_script(list_failed_cases)
