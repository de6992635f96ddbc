"""After a space, a signed number with a unit starts the message and is no zone (command-line.md).

Trigger: the quantity has a decimal comma, is a range, or has a space before a unit symbol.
Control: it has a decimal point, or the symbol follows it directly.
"""

# Duration: 5 s

from typing import Any

from clients_support import get_api_port, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

TRIGGER_QUANTITIES = ["-12,5°C", "+10,5%", "+10-20%", "-1200 €", "-10 €", "-12 ℃"]
CONTROL_QUANTITIES = ["-12.5°C", "+10.5%", "+10%", "-1200€", "-10€", "-12℃"]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    quantities = CONTROL_QUANTITIES if is_control else TRIGGER_QUANTITIES
    lines = [f"2026-01-02 12:00:00 {quantity}" for quantity in quantities]
    with LocalCluster() as cluster:
        result = ingest_content(cluster, "logs", "\n".join(lines))
        assert result.returncode == 0, result.stderr
        hits = send_with_retries(get_api_port(cluster), "GET", "/logs/_search").body["hits"]["hits"]
        times = {hit["_source"]["message"]: hit["_source"]["@timestamp"][:19] for hit in hits}
        return dict.fromkeys(lines, "2026-01-02T12:00:00"), times


run_script(check_behaviour)
