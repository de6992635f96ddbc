"""`dunlin ingest` splits one CSV row into three documents, and stores a part of one cell as another column.

Trigger: a quoted cell with a line break and a quote that is escaped by a backslash. `--control` doubles the quote.
"""

import os
import subprocess
from typing import Any

from known_support import require_success
from local_cluster import LocalCluster
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    quote = '""' if is_control else '\\"'
    text = f'time,message,level\n2027-01-10T00:00:00Z,"failed, retrying\n at {quote}main{quote}\n at run",ERROR\n'
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        command = [
            os.environ["DUNLIN_BINARY"],
            "ingest",
            "-",
            "--index=app",
            f"--url=http://127.0.0.1:{port}",
        ]
        subprocess.run(command, input=text, text=True, check=True)
        sources = [hit["_source"] for hit in require_success(port, "GET", "/app/_search")["hits"]["hits"]]
    return (1, []), (
        len(sources),
        [source["level"] for source in sources if source.get("level", "ERROR") != "ERROR"],
    )


run_script(check_behaviour)
