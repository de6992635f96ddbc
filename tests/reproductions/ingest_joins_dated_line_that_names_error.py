"""`dunlin ingest` stores an unindented line that starts with a time as its own document, with that time (L8, L9).

Trigger: a CSV or TSV line has no space before a word that ends in `Error` or `Exception`, and its time is quoted or
over 5 minutes before the previous line's. Control: that word ends in `Failure`.
"""

# Duration: 5 s

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

# The expected time of day in UTC, by line.
TRIGGER_TIMES = {
    '"2026-01-02T12:10:00Z","app","started"': "12:10",
    '"2026-01-02T12:20:00Z","app","java.io.IOException: closed"': "12:20",
    '"2026-01-02T12:25:00Z",app,Error': "12:25",
    "2026-01-02T12:30:00Z\tr1\tINFO\tstarted": "12:30",
    "2026-01-02T11:00:00Z\tr2\tERROR\tTypeError: x is null": "11:00",
}
CONTROL_TIMES = {
    line.replace("Error", "Failure").replace("Exception", "Failure"): time
    for line, time in TRIGGER_TIMES.items()
}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    expected = CONTROL_TIMES if is_control else TRIGGER_TIMES
    with LocalCluster() as cluster:
        result = ingest_content(cluster, "logs", "\n".join(expected))
        assert result.returncode == 0, result.stderr
        print(result.stderr)
        documents = search_documents(get_api_port(cluster), "logs")
        return expected, {document["message"]: document["@timestamp"][11:16] for document in documents}


run_script(check_behaviour)
