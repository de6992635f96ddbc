"""`dunlin ingest` applies `--time-zone` only to times without an offset (L9, command-line.md).

Trigger: the zone is RFC 3339's lowercase `z`, or an offset after `GMT ` or `UTC `. Control: `Z`, and no space.
"""

# Duration: 5 s

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

# The expected time of day in UTC, by line.
TRIGGER_TIMES = {
    "2026-01-02T12:00:00z first": "12:00",
    "2026-01-02 12:00:00 GMT +0200 second": "10:00",
    "2026-01-02 12:00:00 UTC +02:00 third": "10:00",
}
CONTROL_TIMES = {line.replace("z", "Z").replace(" +", "+"): time for line, time in TRIGGER_TIMES.items()}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    expected = CONTROL_TIMES if is_control else TRIGGER_TIMES
    with LocalCluster() as cluster:
        result = ingest_content(cluster, "logs", "\n".join(expected), "--time-zone=+08:00")
        assert result.returncode == 0, result.stderr
        print(result.stderr)
        documents = search_documents(get_api_port(cluster), "logs")
        return expected, {document["message"]: document["@timestamp"][11:16] for document in documents}


run_script(check_behaviour)
