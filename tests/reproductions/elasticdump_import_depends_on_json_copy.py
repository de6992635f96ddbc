"""The elasticdump import of docs/clients.md stores the `_source` of each line of its file.

Trigger: the file comes from another export command. With --edited it comes from the documented export, and a field is
then removed from `_source`.
Cause: the import read a copy of each line in `_json`, and quoted the large integers of a line without one.
With --control the file comes from the current export, and is not edited.
"""

# Variants: --edited

import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

from clients_support import get_api_port
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

PREVIOUS_EXPORT = "elasticdump --input=http://127.0.0.1:9200/logs-app --output=logs.ndjson --support-big-int"


def run_elasticdump(cluster: LocalCluster, command_text: str) -> None:
    arguments = shlex.split(command_text.replace(":9200", f":{get_api_port(cluster)}"))[1:]
    command = [os.environ["ELASTICDUMP_BINARY"], *arguments]
    subprocess.run(command, cwd=cluster.directory, capture_output=True, timeout=120, check=True)


def import_line(is_control: bool) -> tuple[object, object]:
    manual_lines = Path(os.environ["DUNLIN_CLIENTS_MANUAL"]).read_text().replace("\\\n", "").splitlines()
    export_text, import_text = (line for line in manual_lines if line.startswith("elasticdump --input"))
    is_edited = "--edited" in sys.argv and not is_control
    with LocalCluster() as cluster:
        port, dump_path = get_api_port(cluster), Path(cluster.directory) / "logs.ndjson"
        document = {
            "@timestamp": "2026-01-02T03:04:05Z",
            "order_id": 1541815603606036481,
            "email": "user@example.com",
        }
        send_with_retries(port, "PUT", "/logs-app/_doc/1?refresh=true", document)
        run_elasticdump(cluster, export_text if is_control or is_edited else PREVIOUS_EXPORT)
        hit = json.loads(dump_path.read_text())
        if is_edited:
            del hit["_source"]["email"]
            dump_path.write_text(json.dumps(hit) + "\n")
        run_elasticdump(cluster, import_text)
        return hit["_source"], send_with_retries(port, "GET", "/logs-copy/_source/1").body


run_script(import_line)
