"""`dunlin ingest` reads the zone after a line's time (L9).

Trigger: a hyphen and a word follow the offset, as with Python's format `%(asctime)s-%(levelname)s-%(message)s`.

With --control a space follows the offset.
"""

from datetime import UTC, datetime

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def read_stored_time(is_control: bool) -> tuple[object, object]:
    date, separator = datetime.now(UTC).date(), " " if is_control else "-"
    with LocalCluster() as cluster:
        ingest_content(cluster, "logs", f"{date} 10:00:00 +02:00{separator}INFO-started\n").check_returncode()
        [line] = search_documents(get_api_port(cluster), "logs")
    return f"{date}T08:00:00Z", line["@timestamp"]


run_script(read_stored_time)
