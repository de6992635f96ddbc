"""`dunlin ingest --time-format %s` stores each line of a log from before September 2001 at its own time.

Trigger: one line without a time has a ten-digit number. Every later line then takes that number as its time.
Control: the number has four digits.
"""

# Duration: 5 s

from typing import Any

from clients_support import get_api_port, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

LINE_COUNT = 100
FIRST_EPOCH_SECONDS = 915_148_800


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    lines = [f"{FIRST_EPOCH_SECONDS + 60 * number} event\n" for number in range(LINE_COUNT)]
    lines.insert(1, f"copied {1024 if is_control else 1 << 30} bytes\n")
    with LocalCluster() as cluster:
        result = ingest_content(cluster, "logs", "".join(lines), "--time-format=%s")
        assert result.returncode == 0, result.stderr
        path = "/logs/_search?q=message:event&size=1000"
        hits = send_with_retries(get_api_port(cluster), "GET", path).body["hits"]["hits"]
        return LINE_COUNT, sum(hit["_source"]["@timestamp"].startswith("1999-") for hit in hits)


run_script(check_behaviour)
