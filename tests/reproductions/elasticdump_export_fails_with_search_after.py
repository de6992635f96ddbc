"""The elasticdump export of docs/clients.md exports every line with an added `--searchAfter --pit`.

Trigger: with `--big-int-fields=_none`, elasticdump sends the numbers of `search_after` as objects.
With --control the command has no `--big-int-fields`.
"""

import os
import shlex
import subprocess
from pathlib import Path

from clients_support import get_api_port
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

LINE_COUNT = 10


def export_lines(is_control: bool) -> tuple[object, object]:
    manual_lines = Path(os.environ["DUNLIN_CLIENTS_MANUAL"]).read_text().replace("\\\n", "").splitlines()
    export_text = next(line for line in manual_lines if line.startswith("elasticdump --input"))
    with LocalCluster() as cluster:
        port, dump_path = get_api_port(cluster), Path(cluster.directory) / "logs.ndjson"
        for number in range(LINE_COUNT):
            send_with_retries(port, "PUT", f"/logs-app/_doc/{number}?refresh=true", {"number": number})
        arguments = shlex.split(export_text.replace(":9200", f":{port}"))[1:]
        if is_control:
            arguments = [item for item in arguments if not item.startswith("--big-int-fields")]
        command = [os.environ["ELASTICDUMP_BINARY"], *arguments, "--searchAfter", "--pit"]
        result = subprocess.run(command, cwd=cluster.directory, capture_output=True, timeout=120, check=False)
        print(result.stderr[:250])
        exported_count = len(dump_path.read_text().splitlines()) if dump_path.exists() else 0
        return (0, LINE_COUNT), (result.returncode, exported_count)


run_script(export_lines)
