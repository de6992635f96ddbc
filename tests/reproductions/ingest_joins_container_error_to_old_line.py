"""`dunlin ingest` stores a container's error under its own time.

Trigger: a Docker or CRI log in which a Node.js `Error: ...` or a Python `Traceback` follows a line of the
same stream that is two days older.

`--control` omits the older stderr line.
"""

from typing import Any

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

OLD_LINE = ("2026-01-05T08:00:00.100Z", "stderr", "warning: option --legacy is deprecated")
ACCESS_LINE = ("2026-01-07T15:00:01.100Z", "stdout", "GET /orders 200")
NODE_LINES = ["Error: connect ECONNREFUSED", "    at connect (net.js:1:2)"]
PYTHON_LINES = ["Traceback (most recent call last):", '  File "app.py", line 1', "OSError: ECONNREFUSED"]


def format_docker(lines: Any) -> str:
    return encode_lines({"log": text + "\n", "stream": stream, "time": time} for time, stream, text in lines)


def format_cri(lines: Any) -> str:
    return "".join(f"{time} {stream} F {text}\n" for time, stream, text in lines)


def compute_results(is_control: bool) -> tuple[Any, Any]:
    match_counts = {}
    with LocalCluster() as cluster:
        for index, format_lines, error_lines in [
            ("docker-node", format_docker, NODE_LINES),
            ("cri-python", format_cri, PYTHON_LINES),
        ]:
            lines = [ACCESS_LINE] if is_control else [OLD_LINE, ACCESS_LINE]
            lines += [("2026-01-07T15:00:02.100Z", "stderr", text) for text in error_lines]
            ingest_content(cluster, index, format_lines(lines)).check_returncode()
            port = get_api_port(cluster)
            print(index, search_documents(port, index, "ECONNREFUSED"))
            match_counts[index] = len(search_documents(port, index, "ECONNREFUSED", "--since=2026-01-07"))
    return dict.fromkeys(match_counts, 1), match_counts


run_script(compute_results)
