"""A date format ignores `PM` beside the hour `H`, and reads `CET` as summer time in the repeated hour."""

# Expected failure: always

from collections.abc import Iterator

from clients_support import get_api_port
from control_support import Check, require_success, run_with_control
from local_cluster import LocalCluster

# The formats, the control's value, the trigger's value, and the time of both.
CASES = [
    (
        ["M/d/yyyy H:mm a", "M/d/yyyy h:mm a"],
        "3/2/2026 15:04 PM",
        "3/2/2026 3:04 PM",
        "2026-03-02T15:04:00.000Z",
    ),
    (["yyyy-MM-dd HH:mm z"], "2026-10-25 01:30 UTC", "2026-10-25 02:30 CET", "2026-10-25T01:30:00.000Z"),
]


def list_checks(cluster: LocalCluster, is_control: bool) -> Iterator[Check]:
    for formats, control_value, trigger_value, expected in CASES:
        value = control_value if is_control else trigger_value
        pipeline = {"processors": [{"date": {"field": "time", "formats": formats}}]}
        body = {"pipeline": pipeline, "docs": [{"_source": {"time": value}}]}
        (result,) = require_success(get_api_port(cluster), "POST", "/_ingest/pipeline/_simulate", body)[
            "docs"
        ]
        yield value, expected, result.get("doc", {}).get("_source", {}).get("@timestamp")


run_with_control(list_checks)
