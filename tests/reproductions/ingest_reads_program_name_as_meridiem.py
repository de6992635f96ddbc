"""`dunlin ingest` reads a line's time, and a program's name after it is no `AM` or `PM` (L9).

Trigger: the tag after a time without a zone is `pm[812]:`, `am/worker` or the kernel's `PM:`. Control: it has a prefix.
"""

# Duration: 5 s

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

# The expected time of day in UTC, by line.
TRIGGER_TIMES = {
    "2026-01-02T03:00:00.123 pm[812]: installed": "03:00",
    "2026-01-02T12:20:00 am/worker started": "12:20",
    "2026-01-02T04:00:00 PM: suspend entry (deep)": "04:00",
}
CONTROL_TIMES = {line.replace(" ", " x", 1): time for line, time in TRIGGER_TIMES.items()}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    expected = CONTROL_TIMES if is_control else TRIGGER_TIMES
    with LocalCluster() as cluster:
        result = ingest_content(cluster, "logs", "\n".join(expected))
        assert result.returncode == 0, result.stderr
        print(result.stderr)
        documents = search_documents(get_api_port(cluster), "logs")
        return expected, {document["message"]: document["@timestamp"][11:16] for document in documents}


run_script(check_behaviour)
