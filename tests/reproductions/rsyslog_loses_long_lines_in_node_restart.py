"""With the documented configuration, rsyslog loses no line while its node restarts (L16).

Trigger: lines of 500 KB, below the documented `maxMessageSize`, queue up while the indexer is down. A batch of 250
then exceeds omelasticsearch's `maxbytes` of 100 MiB.
With --control the indexer keeps running.
"""

# Duration: 45 s

import os
import subprocess
import time
from pathlib import Path

from clients_support import count_documents
from local_cluster import LocalCluster
from script_support import run_script

LINE_COUNT = 600
LINE_BYTES = 500_000
OUTAGE_SECONDS = 8
# Delivery has ended once the count is unchanged for this long.
IDLE_TIMEOUT_SECONDS = 30


def check_behaviour(is_control: bool) -> tuple[int, int]:
    with LocalCluster() as cluster:
        node, directory = cluster.list_running_nodes("indexer")[0], Path(cluster.directory)
        with (directory / "app.log").open("w") as log_file:
            log_file.writelines(
                f"{number} {'payload ' * (LINE_BYTES // 8)}\n" for number in range(LINE_COUNT)
            )
        manual = Path(os.environ["DUNLIN_CLIENTS_MANUAL"]).read_text()
        config = manual.split("```rsyslog\n")[1].split("```")[0].replace(":9200", f":{node.port}")
        (directory / "rsyslog.conf").write_text(
            f'global(workDirectory="{directory}" processInternalMessages="on")\n'
            'if $inputname == "rsyslogd" then stop\n'
            + config.replace("/var/log/app.log", str(directory / "app.log"))
        )
        if not is_control:
            node.stop_process()
        command = [os.environ["RSYSLOG_BINARY"], "-n", "-i", "NONE", "-f", str(directory / "rsyslog.conf")]
        with subprocess.Popen([*command, "-M", os.environ["RSYSLOG_MODULE_DIRECTORY"] + "/"]) as process:
            try:
                if not is_control:
                    time.sleep(OUTAGE_SECONDS)
                    node.start_process()
                stored_count, change_time = 0, time.monotonic()
                while stored_count < LINE_COUNT and time.monotonic() - change_time < IDLE_TIMEOUT_SECONDS:
                    time.sleep(1)
                    new_count = count_documents(node.port, "logs-rsyslog")
                    if new_count != stored_count:
                        stored_count, change_time = new_count, time.monotonic()
                assert process.poll() is None, f"rsyslog exited with {process.returncode}"
            finally:
                process.kill()
    return LINE_COUNT, min(stored_count, LINE_COUNT)


run_script(check_behaviour)
