"""A line that rsyslog sends to an invalid index name is stored, since rsyslog reads no item error.

Trigger: dynamic index names from programs' names, such as `CRON`. The control sends the repaired names.
An alias with an uppercase letter keeps its lines, and an invalid document under an invalid name is stored too.
"""

from typing import Any

from known_support import KnownCluster, count_documents, send_http
from local_cluster import encode_bulk
from script_support import run_script

RSYSLOG_HEADERS = {"User-Agent": None, "Accept": "*/*", "Content-Type": "application/json; charset=utf-8"}
REPAIRED_NAMES = {"logs-CRON": "logs-cron", "logs-postfix/smtpd": "logs-postfix_smtpd", "-bash": "bash"}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("indexer").port
        send_http(port, "PUT", "/aliased", b'{"aliases": {"Current": {}}}', RSYSLOG_HEADERS)
        lines: list[dict[str, Any]] = []
        for name in [*(REPAIRED_NAMES.values() if is_control else REPAIRED_NAMES), "Current"]:
            action = {"index": {"_index": name}}
            lines += [action, {"message": "a"}, action, {"@timestamp": "invalid"}]
        send_http(port, "POST", "/_bulk", encode_bulk(lines), RSYSLOG_HEADERS)
        expected = {name: 2 for name in [*REPAIRED_NAMES.values(), "aliased"]} | {"*": 8}
        return expected, {name: count_documents(port, name) for name in expected}


run_script(check_behaviour)
