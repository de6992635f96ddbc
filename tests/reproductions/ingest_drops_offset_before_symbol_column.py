"""`dunlin ingest` reads the offset after a time (L9, command-line.md).

Trigger: the next TSV column starts with a unit symbol, or a space separates a currency prefix from its amount.
Control: a currency code or a word is in that position.
"""

# Duration: 5 s

from typing import Any

from clients_support import get_api_port, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

# The expected hour in UTC, by the text after 12:00:00.
TRIGGER_HOURS = {"+09\t¥\t500": 3, "-05\t°C\t21": 17, "+02\t%\t93": 10, "+01 € 25,00 paid": 11}
CONTROL_HOURS = {"+09\tJPY\t500": 3, "-05\tC\t21": 17, "+02\tpercent\t93": 10, "+01 EUR 25,00 paid": 11}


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
