"""Runs the elasticdump commands of docs/clients.md."""

import os
import shlex
import subprocess
from pathlib import Path

from clients_support import get_api_port
from local_cluster import LocalCluster


def copy_index(cluster: LocalCluster, *options: str, import_count: int = 1) -> None:
    """Exports logs-app, and imports the file into logs-copy `import_count` times. Each command also gets `options`."""
    manual_lines = Path(os.environ["DUNLIN_CLIENTS_MANUAL"]).read_text().replace("\\\n", "").splitlines()
    export_text, import_text = (line for line in manual_lines if line.startswith("elasticdump --input"))
    for text in [export_text] + [import_text] * import_count:
        arguments = shlex.split(text.replace(":9200", f":{get_api_port(cluster)}"))[1:]
        arguments += [option for option in options if option not in arguments]
        command = [os.environ["ELASTICDUMP_BINARY"], *arguments]
        subprocess.run(command, cwd=cluster.directory, capture_output=True, timeout=120, check=True)
