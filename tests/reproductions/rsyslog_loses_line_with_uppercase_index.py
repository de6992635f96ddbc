"""A line that rsyslog sends to an index name with an uppercase letter is stored, since rsyslog reads no item error.

Trigger: a dynamic index name from a program's name, such as `CRON`. The control's name is lowercase.

Cause: `store_invalid_lines` (crates/dunlin-api/src/write/invalid_lines.rs) repairs documents, not names.
"""

# Expected failure: always

from known_support import KnownCluster, count_documents, send_http
from local_cluster import encode_bulk
from script_support import run_script

RSYSLOG_HEADERS = {"User-Agent": None, "Accept": "*/*", "Content-Type": "application/json; charset=utf-8"}


def check_behaviour(is_control: bool) -> tuple[int, int]:
    with KnownCluster() as cluster:
        port = cluster.get_node("indexer").port
        body = encode_bulk(
            [{"index": {"_index": "logs-cron" if is_control else "logs-CRON"}}, {"message": "a"}]
        )
        send_http(port, "POST", "/_bulk", body, RSYSLOG_HEADERS)
        return 1, count_documents(port, "logs-*")


run_script(check_behaviour)
