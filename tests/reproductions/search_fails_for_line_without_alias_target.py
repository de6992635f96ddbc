"""`dunlin search` prints every match (docs/command-line.md).

Trigger: `@timestamp` is a field alias, and more than a page of lines lack its target, so their sort value is
null. They count as the oldest lines, and no time range includes them.

With --control every line has the target.
"""

import json
import subprocess

from clients_support import create_command, get_api_port, run_command
from local_cluster import LocalCluster, encode_bulk, send_with_retries
from script_support import run_script

LINE_COUNT = 2_500


def list_failed_cases(is_control: bool) -> tuple[object, object]:
    properties = {"time": {"type": "date"}, "@timestamp": {"type": "alias", "path": "time"}}
    lines = [{"index": {}}, {"n": 0, "host": "a", "time": "2026-01-01"}]
    for number in range(1, LINE_COUNT):
        members = {"n": number, "host": "a" if number == 1 else "b"}
        lines += [{"index": {}}, members | ({"time": "2020-01-01"} if is_control else {})]
    failed_cases = []
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        assert send_with_retries(port, "PUT", "/logs", {"mappings": {"properties": properties}}).status == 200
        send_with_retries(port, "POST", "/logs/_bulk?refresh=true", encode_bulk(lines))
        for arguments, expected_count in [
            (["--all"], LINE_COUNT),
            (["--limit=3000"], LINE_COUNT),
            (["--limit=1"], 1),
            (["--since=2025-01-01"], 1),
            (["n:0", "--context=1"], 2),
            (["n:1", "--context=1"], 2),
        ]:
            result = run_command(port, "search", "--json", *arguments)
            numbers = sorted(json.loads(line)["n"] for line in result.stdout.splitlines())
            if result.returncode != 0 or numbers != list(range(expected_count)):
                failed_cases.append((arguments, result.stderr))
        text = run_command(port, "search", "host:a").stdout
        if not text.startswith("2020-01-01" if is_control else "- logs n=1"):
            failed_cases.append((["host:a"], text))
        command = create_command(port, "tail", "--since=2025-01-01")
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            text = process.stdout.readline()
            process.kill()
        if "n=0" not in text:
            failed_cases.append((["tail"], text))
    return [], failed_cases


run_script(list_failed_cases)
