"""With the manual's configuration, rsyslog must deliver every line when a node's host crashes and restarts.

The host stops with a bulk in progress and sends neither FIN nor RST. Without `indexTimeout`, rsyslog
waits for the response indefinitely and never sends that batch again.

Needs nftables and a private network namespace. Environment: RSYSLOG_BINARY, RSYSLOG_MODULE_DIRECTORY, and
DUNLIN_CLIENTS_MANUAL, the path of docs/clients.md. `--control` kills only the process, so its sockets are reset.
`--timeout=SECONDS` sets how long delivery may take after the restart.
"""

# Duration: 100 s

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from clients_support import count_documents
from local_cluster import LocalCluster
from script_support import run_script

LINE_COUNT = 100
DELIVERY_TIMEOUT = next((int(flag[10:]) for flag in sys.argv if flag.startswith("--timeout=")), 90)


def create_rsyslog_command(directory: Path, port: int) -> list[str]:
    config = Path(os.environ["DUNLIN_CLIENTS_MANUAL"]).read_text().split("```rsyslog\n")[1].split("```")[0]
    config = config.replace("/var/log/app.log", str(directory / "app.log")).replace(":9200", f":{port}")
    config_path = directory / "rsyslog.conf"
    config_path.write_text(
        f'global(workDirectory="{directory}" processInternalMessages="on")\n'
        'if $inputname == "rsyslogd" then stop\n' + config
    )
    options = ["-n", "-i", "NONE", "-M", os.environ["RSYSLOG_MODULE_DIRECTORY"] + "/"]
    return [os.environ["RSYSLOG_BINARY"], "-f", str(config_path), *options]


def wait_for_documents(port: int, word: str, document_count: int, timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while count_documents(port, "logs-rsyslog", {"match": {"message": word}}) < document_count:
        if time.monotonic() > deadline:
            return False
        time.sleep(0.5)
    return True


def compute_results(is_control: bool) -> tuple[dict[str, bool], dict[str, bool]]:
    with LocalCluster() as cluster:
        node, directory = cluster.list_running_nodes("searcher")[0], Path(cluster.directory)
        with (
            (directory / "app.log").open("w", buffering=1) as log_file,
            subprocess.Popen(create_rsyslog_command(directory, node.port)) as process,
        ):
            try:
                log_file.write("before\n")
                if not wait_for_documents(node.port, "before", 1, 30):
                    raise TimeoutError("rsyslog delivered no line in 30 s")
                # The pause keeps the bulk in progress until the crash.
                node.process.send_signal(signal.SIGSTOP)
                log_file.write("during\n" * LINE_COUNT)
                time.sleep(1)
                # With unread data, the kernel closes the socket with one RST, which this rule drops.
                rule = "" if is_control else f"tcp sport {node.port} drop"
                table = (
                    f"table inet crash {{ chain input {{ type filter hook input priority 0; {rule}\n}}\n}}"
                )
                subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
                try:
                    node.stop_process()
                    time.sleep(1)
                finally:
                    subprocess.run(["nft", "delete table inet crash"], check=True)
                node.start_process()
                cluster.wait_until_ready()
                log_file.write("after\n" * LINE_COUNT)
                actual = {
                    "during": wait_for_documents(node.port, "during", LINE_COUNT, DELIVERY_TIMEOUT),
                    "after": wait_for_documents(node.port, "after", LINE_COUNT, 5),
                }
            finally:
                process.kill()
    return {"during": True, "after": True}, actual


run_script(compute_results)
