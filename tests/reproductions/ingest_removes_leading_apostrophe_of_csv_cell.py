"""`dunlin ingest` silently removes the opening quote of a CSV cell such as `'--force' is not a valid option`.

It takes the quote for a formula escape, also in a file that `dunlin search --csv` wrote, which adds none to this cell.
In the control, the quoted word starts with a letter.
"""

# Expected failure: always

from collections.abc import Iterator
from pathlib import Path

from clients_support import get_api_port, run_command
from control_support import Check, list_sources, require_success, run_with_control
from local_cluster import LocalCluster


def list_checks(cluster: LocalCluster, is_control: bool) -> Iterator[Check]:
    port, export_path = get_api_port(cluster), Path(cluster.directory, "export.csv")
    words = ["force", "bob", "one"] if is_control else ["--force", "@bob", "-1"]
    messages = [f"'{word}' is not a valid value" for word in words]
    for second, message in enumerate(messages):
        document = {"@timestamp": f"2026-01-02T03:04:0{second}Z", "message": message}
        require_success(port, "POST", "/original/_doc?refresh=true", document)
    export_path.write_text(run_command(port, "search", "--index=original", "--all", "--csv").stdout)
    run_command(port, "ingest", str(export_path), "--index=copy").check_returncode()
    yield "the imported messages", messages, [source["message"] for source in list_sources(port, "copy")]


run_with_control(list_checks)
