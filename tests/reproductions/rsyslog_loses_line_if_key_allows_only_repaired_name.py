"""rsyslog's line with an invalid index name is stored under the repaired name if the API key allows that name.

Trigger: the key allows `logs-cron*`, and rsyslog sends `logs-CRON`.
With --control the key allows `logs-*`, which also matches the invalid name.
"""

import base64
import os
import subprocess
from pathlib import Path

from guards_support import ADMINISTRATOR, SecuredCluster, require_success
from script_support import run_script, wait_until


def count_stored_lines(is_control: bool) -> tuple[int, int]:
    with SecuredCluster() as cluster:
        port, directory = cluster.get_port("indexer"), Path(cluster.directory)
        _, authorization = cluster.create_key(
            "cron", "logs-*" if is_control else "logs-cron*", ["create_doc"]
        )
        key_id, secret = base64.b64decode(authorization.split()[1]).decode().split(":")
        (directory / "app.log").write_text("job started\n")
        manual = Path(os.environ["DUNLIN_CLIENTS_MANUAL"]).read_text()
        config = manual.split("```rsyslog\n")[1].split("```")[0]
        config = config.replace("/var/log/app.log", str(directory / "app.log")).replace(":9200", f":{port}")
        config = config.replace('"logs-rsyslog"', f'"logs-CRON" uid="{key_id}" pwd="{secret}"')
        (directory / "rsyslog.conf").write_text(
            f'global(workDirectory="{directory}" processInternalMessages="on")\n'
            'if $inputname == "rsyslogd" then stop\n' + config
        )

        def count_lines() -> int:
            return require_success(port, ADMINISTRATOR, "GET", "/logs-cron*/_count")["count"]

        command = [os.environ["RSYSLOG_BINARY"], "-n", "-i", "NONE", "-f", str(directory / "rsyslog.conf")]
        with subprocess.Popen([*command, "-M", os.environ["RSYSLOG_MODULE_DIRECTORY"] + "/"]) as process:
            try:
                wait_until(count_lines, 15)
            finally:
                process.kill()
        return 1, count_lines()


run_script(count_stored_lines)
