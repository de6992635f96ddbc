"""With the documented configuration, syslog-ng delivers every line after its node restarts (L16).

Trigger: lines of 60 KB with many quotes and backslashes, as in nested JSON strings, queue up while the indexer is down.
Escaping doubles them, so a batch of 1,000 exceeds 100 MiB and gets 413. syslog-ng repeats that batch without a limit, and
delivers no later line either. With --control the indexer keeps running.
"""

# Duration: 90 s

import time
from pathlib import Path

from clients_support import count_documents
from local_cluster import LocalCluster
from script_support import run_script, wait_until
from syslog_ng_support import read_documented_config, run_syslog_ng

# A full batch for each of the four workers.
LONG_LINE_COUNT = 4_000
SHORT_LINE_COUNT = 100
LINE_COUNT = LONG_LINE_COUNT + SHORT_LINE_COUNT
PAYLOAD = '\\"' * 30_000
LINE_INTERVAL_SECONDS = 0.005
DELIVERY_TIMEOUT_SECONDS = 60


def check_behaviour(is_control: bool) -> tuple[int, int]:
    with LocalCluster() as cluster:
        node, directory = cluster.list_running_nodes("indexer")[0], Path(cluster.directory)
        with (
            (directory / "app.log").open("w", buffering=1) as input_file,
            run_syslog_ng(directory, read_documented_config(directory, node.port)),
        ):
            if not is_control:
                node.stop_process()
            for number in range(LONG_LINE_COUNT):
                input_file.write(f"{number} {PAYLOAD}\n")
                time.sleep(LINE_INTERVAL_SECONDS)
            if not is_control:
                node.start_process()
            input_file.write("short line\n" * SHORT_LINE_COUNT)
            wait_until(
                lambda: count_documents(node.port, "logs-syslog-ng") >= LINE_COUNT,
                DELIVERY_TIMEOUT_SECONDS,
                1,
            )
        print("responses with 413:", (directory / "syslog-ng.log").read_text().count("status_code='413'"))
        return LINE_COUNT, min(count_documents(node.port, "logs-syslog-ng"), LINE_COUNT)


run_script(check_behaviour)
