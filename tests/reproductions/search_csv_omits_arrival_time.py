"""`dunlin search --csv` has a column for each field (docs/command-line.md), so it has every line's time.

Trigger: a line's `@timestamp` is absent or null, so the server assigns its arrival time. `--json` still
prints the stored documents.

With --control each line has its own `@timestamp`.
"""

import csv

from clients_support import get_api_port, run_command, search_documents
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

DATED_DOCUMENT = {"@timestamp": "2020-01-01T00:00:00.000Z"}
UNDATED_DOCUMENTS = [{"message": "a"}, {"@timestamp": None}, {"@timestamp": []}, {}]


def compare_times(is_control: bool) -> tuple[object, object]:
    documents = [DATED_DOCUMENT, *([] if is_control else UNDATED_DOCUMENTS)]
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for number, document in enumerate(documents):
            assert send_with_retries(port, "PUT", f"/logs/_doc/{number}", document).status in (200, 201)
        expected_times = [line.split()[0] for line in run_command(port, "search").stdout.splitlines()]
        rows = csv.DictReader(run_command(port, "search", "--csv").stdout.splitlines())
        times = [row["'@timestamp"] for row in rows]
        return (expected_times, documents), (times, search_documents(port, "logs"))


run_script(compare_times)
