"""Restarts rsyslog, with the configuration of docs/clients.md, while it has queued lines."""

import os
import subprocess
import threading
import time
from pathlib import Path

from clients_support import count_documents
from local_cluster import LocalCluster, send_with_retries
from script_support import wait_until

# Delivery has ended once the document count is unchanged for this long.
IDLE_TIMEOUT_SECONDS = 45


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


def count_lines_after_restart(line_count: int, outage_seconds: int, is_control: bool) -> int:
    """rsyslog gets SIGTERM 2 s into a store outage of `outage_seconds`, unless `is_control` is set."""
    with LocalCluster(profile="cloud") as cluster:
        port, directory = cluster.list_running_nodes("indexer")[0].port, Path(cluster.directory)
        (directory / "app.log").write_text("line 0\n")
        command = create_rsyslog_command(directory, port)
        recovery_timer = threading.Timer(outage_seconds, cluster.set_store_faults, [{"outage": False}])
        process = subprocess.Popen(command)
        try:
            assert wait_until(lambda: count_documents(port, "logs-rsyslog"), 60)
            cluster.set_store_faults({"outage": outage_seconds > 0})
            recovery_timer.start()
            with (directory / "app.log").open("a") as input_file:
                input_file.write("".join(f"line {number}\n" for number in range(1, line_count)))
            time.sleep(2)
            if not is_control:
                process.terminate()
                process.wait()
                process = subprocess.Popen(command)
            recovery_timer.join()
            cluster.wait_until_ready()
            document_count, change_time = 0, time.monotonic()
            while time.monotonic() < change_time + IDLE_TIMEOUT_SECONDS:
                time.sleep(1)
                if (new_count := count_documents(port, "logs-rsyslog")) != document_count:
                    document_count, change_time = new_count, time.monotonic()
                    if document_count >= line_count and count_distinct_lines(port) == line_count:
                        break
            assert process.poll() is None, f"rsyslog exited with {process.returncode}"
            return count_distinct_lines(port)
        finally:
            recovery_timer.cancel()
            process.kill()
            process.wait()
