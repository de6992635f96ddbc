"""The elasticdump export of docs/clients.md applies an added `--searchBody`, also with `--delete`.

Trigger: the documented `--searchBodyTemplate`, whose `doc.searchBody` replaces `--searchBody`.
With --control the command has no `--searchBodyTemplate`.
"""

import json
import os
import shlex
import subprocess
from pathlib import Path

from clients_support import count_documents, get_api_port
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

LEVELS = ["debug"] * 2 + ["error"] * 8
SEARCH_BODY = {"query": {"term": {"level": "debug"}}}


def export_matching_lines(is_control: bool) -> tuple[object, object]:
    manual_lines = Path(os.environ["DUNLIN_CLIENTS_MANUAL"]).read_text().replace("\\\n", "").splitlines()
    export_text = next(line for line in manual_lines if line.startswith("elasticdump --input"))
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for number, level in enumerate(LEVELS):
            send_with_retries(port, "PUT", f"/logs-app/_doc/{number}?refresh=true", {"level": level})
        arguments = shlex.split(export_text.replace(":9200", f":{port}"))[1:]
        if is_control:
            arguments = [item for item in arguments if not item.startswith("--searchBodyTemplate")]
        arguments += [f"--searchBody={json.dumps(SEARCH_BODY)}", "--delete"]
        command = [os.environ["ELASTICDUMP_BINARY"], *arguments]
        subprocess.run(command, cwd=cluster.directory, capture_output=True, timeout=120, check=True)
        exported_count = len((Path(cluster.directory) / "logs.ndjson").read_text().splitlines())
        actual = {"exported": exported_count, "remaining": count_documents(port, "logs-app")}
        return {"exported": 2, "remaining": 8}, actual


run_script(export_matching_lines)
