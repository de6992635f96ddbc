"""`dunlin ingest` reads the offset after a time (L9, command-line.md).

Trigger: an offset of 10 hours or more, an empty tab-separated column, and a column with a unit.
Control: the empty column has a value.
"""

# Duration: 5 s

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

# The expected time of day in UTC, by line.
TRIGGER_TIMES = {
    "2026-01-02 12:00:00 +1000\t\t°C": "02:00",
    "2026-01-02 12:00:00 +11\t\t%": "01:00",
}
CONTROL_TIMES = {line.replace("\t\t", "\t21.5\t"): time for line, time in TRIGGER_TIMES.items()}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    expected = CONTROL_TIMES if is_control else TRIGGER_TIMES
    with LocalCluster() as cluster:
        result = ingest_content(cluster, "logs", "\n".join(expected))
        assert result.returncode == 0, result.stderr
        print(result.stderr)
        documents = search_documents(get_api_port(cluster), "logs")
        return expected, {document["message"]: document["@timestamp"][11:16] for document in documents}


run_script(check_behaviour)
