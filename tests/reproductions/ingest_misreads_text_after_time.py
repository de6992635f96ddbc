"""`dunlin ingest` does not take the start of a message for a part of its time, or an offset for a part of the message.

Trigger: `+10 users`, `PM:` and `+10 % ls` after the time of a first line. The control has unambiguous spellings.
"""

# Expected failure: always

from collections.abc import Iterator

from clients_support import get_api_port, ingest_content
from control_support import Check, list_sources, run_with_control
from local_cluster import LocalCluster


def list_checks(cluster: LocalCluster, is_control: bool) -> Iterator[Check]:
    cases = [
        ("+10 users", "10 users", "11:00"),
        ("PM: suspend entry", "kernel PM: suspend entry", "11:00"),
        ("+10 % ls", "+10:00 ls", "01:00"),
    ]
    for case_index, (trigger_text, control_text, expected_time) in enumerate(cases):
        index, line = (
            f"logs-{case_index}",
            f"2026-03-04 11:00:00 {control_text if is_control else trigger_text}",
        )
        ingest_content(cluster, index, line + "\n").check_returncode()
        (source,) = list_sources(get_api_port(cluster), index)
        yield line, f"2026-03-04T{expected_time}", source["@timestamp"][:16]


run_with_control(list_checks)
