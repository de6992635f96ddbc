"""With `--year`, a syslog line from a clock that was not yet set does not change the year of later lines.

Trigger: `Jan 1 00:00:05`, as a device without a real-time clock logs at boot, between lines of September.

`--control` omits the boot line.
"""

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    boot_line = "" if is_control else "Jan  1 00:00:05 router kernel: boot\n"
    content = f"Sep 10 10:00:00 router app: link down\n{boot_line}Sep 10 10:05:00 router app: link up\n"
    with LocalCluster() as cluster:
        ingest_content(cluster, "app", content, "--year=2025").check_returncode()
        times = [
            document["@timestamp"] for document in search_documents(get_api_port(cluster), "app", "link")
        ]
    return ["2025-09-10T10:00:00Z", "2025-09-10T10:05:00Z"], times


run_script(compute_results)
