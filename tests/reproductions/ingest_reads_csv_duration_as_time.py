"""`dunlin ingest` chooses a CSV file's time column for each row, so a slow request's `response_time` silently dates it to 2017.

Trigger: a duration of 1.5 s in nanoseconds, in a column before `created_at`. In the control it is 0.15 s.
"""

from collections.abc import Iterator

from clients_support import get_api_port, ingest_content
from control_support import Check, list_sources, run_with_control
from local_cluster import LocalCluster


def list_checks(cluster: LocalCluster, is_control: bool) -> Iterator[Check]:
    duration = 150_000_000 if is_control else 1_500_000_000
    rows = [
        "path,response_time,created_at",
        "/a,2500000,2026-03-04 10:15:00",
        f"/b,{duration},2026-03-04 10:15:01",
    ]
    ingest_content(cluster, "requests", "\n".join(rows) + "\n").check_returncode()
    times = [source["@timestamp"] for source in list_sources(get_api_port(cluster), "requests")]
    yield "the times", ["2026-03-04T10:15:00Z", "2026-03-04T10:15:01Z"], times


run_with_control(list_checks)
