"""The `date` processor refuses seconds with an exponent, and the zone `MSK`."""

# Expected failure: always

from collections.abc import Iterator

from clients_support import get_api_port
from control_support import Check, require_success, run_with_control
from local_cluster import LocalCluster

# The formats, the control's value, the trigger's value, and the time of both.
CASES = [
    (["UNIX"], "1767323045.5", "1.7673230455E9", "2026-01-02T03:04:05.500Z"),
    (["yyyy-MM-dd HH:mm z"], "2026-03-02 09:00 UTC", "2026-03-02 12:00 MSK", "2026-03-02T09:00:00.000Z"),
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
