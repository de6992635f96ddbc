"""A `terms` query of many CIDR blocks uses no CPU time after its response.

Trigger: `terms` with 65,536 CIDR blocks, the documented limit, on an `ip` field of 30,000 distinct
addresses, with `"timeout": "1s"`. Dates behave alike, since each is a range of nanoseconds.
The control sends as many single addresses.
"""

import os
import time
from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

MAX_CPU_SECONDS = 1
MEASUREMENT_SECONDS = 6


def read_cpu_seconds(process_id: int) -> float:
    with open(f"/proc/{process_id}/stat") as stat_file:
        user_ticks, system_ticks = stat_file.read().split()[13:15]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [{"client": f"10.0.{number // 256}.{number % 256}"} for number in range(30_000)]
    client.create_index("firewall", documents, {"client": {"type": "ip"}})
    client.require_success("POST", "/firewall/_search", {"query": {"term": {"client": "10.0.0.1"}}})
    suffix = "" if is_control else "/24"
    blocks = [f"11.{number // 256}.{number % 256}.0{suffix}" for number in range(65_536)]
    body = {"size": 0, "timeout": "1s", "query": {"terms": {"client": blocks}}}
    status = client.send_once("POST", "/firewall/_search", body).status
    start_seconds = read_cpu_seconds(client.process_id)
    time.sleep(MEASUREMENT_SECONDS)
    cpu_seconds = read_cpu_seconds(client.process_id) - start_seconds
    expected = f"under {MAX_CPU_SECONDS} s"
    actual = expected if cpu_seconds < MAX_CPU_SECONDS else f"{cpu_seconds:.1f} s"
    yield f"searcher CPU time in the {MEASUREMENT_SECONDS} s after the {status} response", expected, actual


run_checks(list_checks)
