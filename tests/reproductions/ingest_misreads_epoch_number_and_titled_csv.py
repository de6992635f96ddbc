"""`dunlin ingest` takes no byte count for a time, and reads a CSV file with a title as fields.

Trigger: ten digits in a continuation line under `--time-format %s`, and a title above the header.
The control has four digits and no title.
"""

# Expected failure: always

from collections.abc import Iterator

from clients_support import get_api_port, ingest_content
from control_support import Check, list_sources, run_with_control
from local_cluster import LocalCluster


def list_checks(cluster: LocalCluster, is_control: bool) -> Iterator[Check]:
    port = get_api_port(cluster)
    text = f"1767323045 started\nallocated {1024 if is_control else 1073741824} bytes\n"
    ingest_content(cluster, "epoch", text, "--time-format=%s").check_returncode()
    yield "the years", ["2026", "2026"], [source["@timestamp"][:4] for source in list_sources(port, "epoch")]
    text = ("" if is_control else "Request report\n") + "time,path\n2026-03-04 10:15:00,/a\n"
    ingest_content(cluster, "requests", text).check_returncode()
    paths = [source["path"] for source in list_sources(port, "requests") if "path" in source]
    yield "the values of path", ["/a"], paths


run_with_control(list_checks)
