"""`dunlin ingest` reads each line's time (L9), and no zone from a part of a longer word or number.

Trigger: the word after a time starts with a zone abbreviation (`MST_USER`, `EST-web01`), or is a signed decimal
number (`-1200.50`, `+10.5`). The line moves by 5 to 12 hours, with no note and exit status 0.

With --control a level separates the time from the message.
"""

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

MESSAGES = ["MST_USER updated", "EST-web01 sshd: accepted", "-1200.50 refunded", "+10.5 degrees"]


def list_wrong_times(is_control: bool) -> tuple[dict[str, str], dict[str, str]]:
    level = "INFO " if is_control else ""
    content = "".join(f"2026-01-02 03:04:0{number} {level}{text}\n" for number, text in enumerate(MESSAGES))
    with LocalCluster() as cluster:
        result = ingest_content(cluster, "logs", content)
        assert result.returncode == 0, result.stderr
        documents = search_documents(get_api_port(cluster), "logs")
    assert len(documents) == len(MESSAGES)
    times = {document["message"]: document["@timestamp"] for document in documents}
    return {}, {message: time for message, time in times.items() if not time.startswith("2026-01-02T03:04")}


run_script(list_wrong_times)
