"""rsyslog loses no valid line when another line's index name has invalid UTF-8.

Trigger: the documented configuration with `dynSearchIndex`, and one line whose service name is in Latin-1.
In the control that name is ASCII.
"""

import os
import subprocess
from pathlib import Path
from typing import Any

from clients_support import count_documents, get_api_port
from local_cluster import LocalCluster
from script_support import run_script, wait_until

INDEX_TEMPLATE = 'template(name="index" type="string" string="logs-%msg:F,32:1%")\n'


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port, directory = get_api_port(cluster), Path(cluster.directory)
        lines = b"web started\n" * 50
        (directory / "app.log").write_bytes(
            lines + (b"cafe" if is_control else b"caf\xe9") + b" started\n" + lines
        )
        config = (
            Path(os.environ["DUNLIN_CLIENTS_MANUAL"]).read_text().split("```rsyslog\n")[1].split("```")[0]
        )
        config = config.replace("/var/log/app.log", str(directory / "app.log")).replace(":9200", f":{port}")
        config = config.replace('searchIndex="logs-rsyslog"', 'searchIndex="index" dynSearchIndex="on"')
        (directory / "rsyslog.conf").write_text(
            f'global(workDirectory="{directory}" processInternalMessages="on")\n'
            'if $inputname == "rsyslogd" then stop\n' + INDEX_TEMPLATE + config
        )
        command = [os.environ["RSYSLOG_BINARY"], "-n", "-i", "NONE", "-f", str(directory / "rsyslog.conf")]
        with subprocess.Popen([*command, "-M", os.environ["RSYSLOG_MODULE_DIRECTORY"] + "/"]) as process:
            try:
                wait_until(lambda: count_documents(port, "logs-web*") == 100, 8)
            finally:
                process.kill()
        return 100, count_documents(port, "logs-web*")


if __name__ == "__main__":
    run_script(check_behaviour)
