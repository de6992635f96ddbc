"""With the manual's configuration, rsyslog must deliver every line of a file through a 20 s store outage.

The file grows by 110,000 lines during the outage, which is more than the ruleset's `queue.size`. Without
`queue.timeoutEnqueue`, rsyslog discards a line whenever the queue has been full for 2 s.

Environment: RSYSLOG_BINARY, RSYSLOG_MODULE_DIRECTORY, and DUNLIN_CLIENTS_MANUAL, the path of docs/clients.md.
`--control` sends the same lines without the outage.
"""

import subprocess
import time
from pathlib import Path

from clients_support import count_documents, get_api_port
from local_cluster import LocalCluster
from rsyslog_support import count_distinct_lines, create_rsyslog_command
from script_support import run_script

LINE_COUNT = 110_000
OUTAGE_SECONDS = 20


def compute_results(is_control: bool) -> tuple[int, int]:
    with LocalCluster() as cluster:
        port, directory = get_api_port(cluster), Path(cluster.directory)
        command, config_path = create_rsyslog_command(directory, port), directory / "rsyslog.conf"
        # imfile pauses before its own ruleset's queue is full. Lines that pass through `call dunlin` can fill it.
        config_path.write_text(config_path.read_text().replace(' ruleset="dunlin"', ""))
        with (
            (directory / "app.log").open("w", buffering=1) as log_file,
            subprocess.Popen(command) as process,
        ):
            try:
                cluster.set_store_faults({"outage": not is_control})
                log_file.write("".join(f"line {number}\n" for number in range(LINE_COUNT)))
                time.sleep(0 if is_control else OUTAGE_SECONDS)
                cluster.set_store_faults({"outage": False})
                document_count, change_time = 0, time.monotonic()
                while time.monotonic() < change_time + 15 and count_distinct_lines(port) < LINE_COUNT:
                    time.sleep(1)
                    if (new_count := count_documents(port, "logs-rsyslog")) != document_count:
                        document_count, change_time = new_count, time.monotonic()
            finally:
                process.kill()
        return LINE_COUNT, count_distinct_lines(port)


run_script(compute_results)
