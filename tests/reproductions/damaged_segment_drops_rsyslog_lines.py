"""rsyslog retries only after a broken connection, so it must get no 500 for lines that were not stored (W2, api.md).

Trigger: rsyslog sends new lines with `bulkid` while a segment of their index is missing. The object is then restored.
With --renamed, syslog-ng sends them with `custom-id` to an index name that has an uppercase letter.
Control: the object is restored before the sender starts.
"""

# Variants: --renamed

import re
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from local_cluster import LocalCluster, send_with_retries
from rsyslog_support import create_rsyslog_command
from script_support import run_script, wait_until
from syslog_ng_support import read_documented_config, run_syslog_ng

LINE_COUNT = 100


@contextmanager
def run_rsyslog(directory: Path, port: int) -> Iterator[None]:
    command, config_path = create_rsyslog_command(directory, port), directory / "rsyslog.conf"
    config = config_path.read_text().replace('bulkmode="on"', 'bulkmode="on" dynbulkid="on" bulkid="id"')
    template = 'template(name="id" type="string" string="%msg%")\n'
    config_path.write_text(config.replace("ruleset(name", template + "ruleset(name"))
    with subprocess.Popen(command) as process:
        try:
            yield
            assert process.poll() is None, f"rsyslog exited with {process.returncode}"
        finally:
            process.kill()


def check_behaviour(is_control: bool) -> tuple[int, int]:
    is_renamed = "--renamed" in sys.argv
    index = "logs-syslog-ng" if is_renamed else "logs-rsyslog"
    with LocalCluster() as cluster:
        indexer, searcher = (cluster.list_running_nodes(role)[0] for role in ("indexer", "searcher"))
        port, store_port, directory = searcher.port, cluster.store.port, Path(cluster.directory)
        send_with_retries(port, "PUT", f"/{index}/_doc/old", {"@timestamp": "2026-01-02T03:04:05Z"})
        indexer.stop_process(signal.SIGTERM)
        indexer.erase_disk()
        listing, objects = send_with_retries(store_port, "GET", "/dunlin?list-type=2&prefix=data-").body, {}
        for key in re.findall("<Key>(.*?)</Key>", listing):
            objects[key] = urllib.request.urlopen(f"http://127.0.0.1:{store_port}/dunlin/{key}").read()
            send_with_retries(store_port, "DELETE", f"/dunlin/{key}")
        indexer.start_process()
        cluster.wait_until_ready()

        def restore_objects() -> None:
            for key, content in objects.items():
                assert send_with_retries(store_port, "PUT", f"/dunlin/{key}", content).status == 200

        def count_lines() -> int:
            return send_with_retries(port, "GET", f"/{index}/_count?q=message:line").body.get("count", -1)

        if is_control:
            restore_objects()
        (directory / "app.log").write_text("".join(f"line {number}\n" for number in range(LINE_COUNT)))
        config = read_documented_config(directory, port).replace(
            'index("logs-syslog-ng")', 'index("Logs-syslog-ng") custom-id("${MESSAGE}")'
        )
        with run_syslog_ng(directory, config) if is_renamed else run_rsyslog(directory, port):
            time.sleep(6)
            restore_objects()
            wait_until(lambda: count_lines() == LINE_COUNT, 120)
        return LINE_COUNT, count_lines()


run_script(check_behaviour)
