"""With the documented configuration, rsyslog loses no line with invalid UTF-8.

Trigger: a line with one Latin-1 byte, and a UTF-8 line of over 8,096 bytes, which rsyslog by default
truncates inside a character. `--control` sends ASCII lines of the same lengths.
"""

import os
import subprocess
import time
from pathlib import Path
from typing import Any

from clients_support import count_documents, get_api_port, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    lines = {
        "latin1": b"login failed for Ren" + (b"e" if is_control else b"\xe9"),
        "long": ("abc" if is_control else "失").encode() * 4_001,
        "last": b"done",
    }
    with LocalCluster() as cluster:
        port, directory = get_api_port(cluster), Path(cluster.directory)
        (directory / "app.log").write_bytes(
            b"".join(b"%-6b %b\n" % (key.encode(), lines[key]) for key in lines)
        )
        config = (
            Path(os.environ["DUNLIN_CLIENTS_MANUAL"]).read_text().split("```rsyslog\n")[1].split("```")[0]
        )
        config = config.replace("/var/log/app.log", str(directory / "app.log")).replace(":9200", f":{port}")
        (directory / "rsyslog.conf").write_text(
            f'global(workDirectory="{directory}" processInternalMessages="on")\n'
            'if $inputname == "rsyslogd" then stop\n' + config
        )
        command = [os.environ["RSYSLOG_BINARY"], "-n", "-i", "NONE", "-f", str(directory / "rsyslog.conf")]
        with subprocess.Popen([*command, "-M", os.environ["RSYSLOG_MODULE_DIRECTORY"] + "/"]) as process:
            try:
                deadline = time.monotonic() + 10
                while count_documents(port, "logs-rsyslog") < len(lines) and time.monotonic() < deadline:
                    time.sleep(0.2)
            finally:
                process.kill()
        documents = search_documents(port, "logs-rsyslog")
    return sorted(lines), sorted(document["message"].split()[0] for document in documents)


run_script(compute_results)
