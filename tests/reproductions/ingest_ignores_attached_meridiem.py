"""`dunlin ingest` reads `AM` or `PM` after a time (L9, command-line.md).

Trigger: the format is `%Y-%m-%dT%I:%M:%S%p`, and `:` or `[` follows. Control: a space replaces the `T`.
"""

# Duration: 5 s

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

# The expected time of day in UTC, by line.
TRIGGER_TIMES = {
    "2026-01-02T03:00:00PM:INFO:root:started": "15:00",
    "2026-01-02T04:00:00PM[main] started": "16:00",
    "2026-01-02T12:10:00AM: started": "00:10",
}
CONTROL_TIMES = {line.replace("T", " ", 1): time for line, time in TRIGGER_TIMES.items()}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    expected = CONTROL_TIMES if is_control else TRIGGER_TIMES
    with LocalCluster() as cluster:
        result = ingest_content(cluster, "logs", "\n".join(expected))
        assert result.returncode == 0, result.stderr
        print(result.stderr)
        documents = search_documents(get_api_port(cluster), "logs")
        return expected, {document["message"]: document["@timestamp"][11:16] for document in documents}


run_script(check_behaviour)
