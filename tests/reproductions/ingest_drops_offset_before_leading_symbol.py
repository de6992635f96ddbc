"""`dunlin ingest` reads the offset after a time (command-line.md).

Trigger: the message starts with a currency prefix or a failure mark. Control: it starts with a word.
"""

# Duration: 5 s

from typing import Any

from clients_support import get_api_port, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

# The expected hour in UTC, by the text after 12:00:00.
TRIGGER_HOURS = {"+1000 €25.00 paid": 2, "+1100 × nginx.service failed": 1, "+09 ¥500 paid": 3}
CONTROL_HOURS = {"+1000 paid €25.00": 2, "+1100 nginx.service failed": 1, "+09 paid ¥500": 3}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    hours = CONTROL_HOURS if is_control else TRIGGER_HOURS
    expected = {f"2026-01-02 12:00:00 {text}": f"2026-01-02T{hour:02}:00:00" for text, hour in hours.items()}
    with LocalCluster() as cluster:
        result = ingest_content(cluster, "logs", "\n".join(expected))
        assert result.returncode == 0, result.stderr
        print(result.stderr)
        hits = send_with_retries(get_api_port(cluster), "GET", "/logs/_search").body["hits"]["hits"]
        return expected, {hit["_source"]["message"]: hit["_source"]["@timestamp"][:19] for hit in hits}


run_script(check_behaviour)
