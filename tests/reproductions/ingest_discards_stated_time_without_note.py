"""`dunlin ingest` stores a line under the time that it states, or reports that it did not.

Trigger: after a line with a readable time, a JSON line has `time` in an unknown format, or a text line with a
padded level is an hour older than its predecessor. The text is read with `--no-multiline` and `--time-format`.

`--control` omits the first line.
"""

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

CASES = [
    ("json", '{"time":"2026-01-02T03:00:00Z"}', '{"time":"02.01.2026 02:00:00","message":"second"}', []),
    (
        "text",
        "SEVERE 2026-01-02 03:00:00 first",
        "  INFO 2026-01-02 02:00:00 second",
        ["--no-multiline", "--time-format=%Y-%m-%d %H:%M:%S"],
    ),
]


def compute_results(is_control: bool) -> tuple[Any, Any]:
    results = {}
    with LocalCluster() as cluster:
        for index, first_line, second_line, arguments in CASES:
            lines = [second_line] if is_control else [first_line, second_line]
            result = ingest_content(cluster, index, "\n".join(lines) + "\n", *arguments)
            (document,) = search_documents(get_api_port(cluster), index, "second")
            print(index, document, result.returncode, repr(result.stderr))
            results[index] = document["@timestamp"] == "2026-01-02T02:00:00Z" or bool(result.stderr)
    return dict.fromkeys(results, True), results


run_script(compute_results)
