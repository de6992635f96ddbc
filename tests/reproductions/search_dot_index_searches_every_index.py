"""`dunlin search --index` reads only the indexes that it names (docs/command-line.md).

Trigger: `--index` is `.`, `..` or empty, as from an unset shell variable. The command exports every index and exits
with 0. `dunlin ingest` refuses these three names, and the web page the first two.

With --control `--index` is the name of a missing index.
"""

from clients_support import get_api_port, run_command
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script


def list_matching_names(is_control: bool) -> tuple[list[str], list[str]]:
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        send_with_retries(port, "PUT", "/logs/_doc/1?refresh=true", {"message": "a"})
        names = ["missing"] if is_control else [".", "..", ""]
        return [], [name for name in names if run_command(port, "search", f"--index={name}", "--all").stdout]


run_script(list_matching_names)
