"""After a space, a signed number with a unit starts the message and is no zone (L9, command-line.md).

Trigger: a space precedes the unit, and a digit follows it before the next space. Control: a space follows the unit.
"""

# Duration: 5 s

from typing import Any

from clients_support import get_api_port, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

# The expected hour in UTC, by the text after 12:00:00.
TRIGGER_HOURS = {"-12 °C;55%": 12, "+10 °C/24h": 12, "-1200 €,id=5": 12}
CONTROL_HOURS = {"-12 °C; 55%": 12, "+10 °C / 24h": 12, "-1200 €, id=5": 12}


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
