"""After a space, a signed number with a unit starts the message and is no zone (command-line.md).

Trigger: a letter follows `%`, or a no-break space precedes it. Control: an ASCII space is in that position.
"""

# Duration: 5 s

from typing import Any

from clients_support import get_api_port, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

# The expected hour in UTC, by the text after 12:00:00.
TRIGGER_HOURS = {"+10%増加": 12, "-12%RH": 12, "+10%CPU": 12, "+10\u00a0%": 12, "+10\u202f%": 12}
CONTROL_HOURS = {"+10% 増加": 12, "-12% RH": 12, "+10% CPU": 12, "+10 %": 12}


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
