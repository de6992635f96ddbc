"""`dunlin ingest` reads the year or the offset that follows `HH:MM:SS:mmm`, whatever word follows it.

Trigger: that word, a host name or a level, starts with a lowercase letter. In the control it starts with a capital.
"""

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

# The line, with a placeholder for the seconds and one for the word, the word, and the expected time.
CASES = {
    "year": (
        "Jan  2 10:00:0{}:200 2021 {} SHELL/5/SHELL_LOGIN: admin",
        "core-sw1",
        "2021-01-02T10:00:0{}.2Z",
    ),
    "offset": ("2026-01-02 10:00:0{}:200 +1100 {} started", "info", "2026-01-01T23:00:0{}.2Z"),
}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    expected, actual = {}, {}
    with LocalCluster() as cluster:
        for index, (line, word, time) in CASES.items():
            lines = [line.format(second, word.capitalize() if is_control else word) for second in range(3)]
            ingest_content(cluster, index, "\n".join(lines) + "\n").check_returncode()
            expected[index] = [time.format(second) for second in range(3)]
            documents = search_documents(get_api_port(cluster), index)
            actual[index] = [document["@timestamp"] for document in documents]
    return expected, actual


run_script(check_behaviour)
