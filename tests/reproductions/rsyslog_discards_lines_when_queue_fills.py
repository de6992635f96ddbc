"""With the manual's configuration, rsyslog must deliver every line of a file through a 20 s store outage.

The file grows by 110,000 lines during the outage, which is more than the action's `queue.size`. Without
`queue.timeoutEnqueue`, rsyslog discards a line whenever the queue has been full for 2 s.

Environment: RSYSLOG_BINARY, RSYSLOG_MODULE_DIRECTORY, and DUNLIN_CLIENTS_MANUAL, the path of docs/clients.md.
`--control` sends the same lines without the outage.
"""

import os
import subprocess
import time
from pathlib import Path

from clients_support import count_documents, get_api_port
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

LINE_COUNT = 110_000
OUTAGE_SECONDS = 20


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


def count_distinct_lines(port: int) -> int:
    """A retry may store a line twice."""
    composite = {"size": 50_000, "sources": [{"line": {"terms": {"field": "message.keyword"}}}]}
    body, line_count = {"size": 0, "aggs": {"lines": {"composite": composite}}}, 0
    while True:
        response = send_with_retries(port, "POST", "/logs-rsyslog*/_search?wait_for_writes=true", body)
        page = response.body.get("aggregations", {}).get("lines", {})
        if not page.get("buckets"):
            return line_count
        line_count += len(page["buckets"])
        composite["after"] = page["after_key"]


def compute_results(is_control: bool) -> tuple[int, int]:
    with LocalCluster() as cluster:
        port, directory = get_api_port(cluster), Path(cluster.directory)
        with (
            (directory / "app.log").open("w", buffering=1) as log_file,
            subprocess.Popen(create_rsyslog_command(directory, port)) as process,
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
