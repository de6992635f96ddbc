"""syslog-ng reads no item errors, so it must not get 200 for lines that were not stored (W2, api.md).

Trigger: syslog-ng sends new lines with `custom-id` while a segment of their index is missing. The object is then restored.
Control: the object is restored before syslog-ng starts.
"""

import re
import signal
import time
import urllib.request
from pathlib import Path

from local_cluster import LocalCluster, send_with_retries
from script_support import run_script, wait_until
from syslog_ng_support import read_documented_config, run_syslog_ng

LINE_COUNT = 100


def check_behaviour(is_control: bool) -> tuple[int, int]:
    with LocalCluster() as cluster:
        indexer, searcher = (cluster.list_running_nodes(role)[0] for role in ("indexer", "searcher"))
        port, store_port, directory = searcher.port, cluster.store.port, Path(cluster.directory)
        send_with_retries(port, "PUT", "/logs-syslog-ng/_doc/old", {"@timestamp": "2026-01-02T03:04:05Z"})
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
            return send_with_retries(port, "GET", "/logs-syslog-ng/_count?q=message:line").body.get(
                "count", -1
            )

        if is_control:
            restore_objects()
        (directory / "app.log").write_text("".join(f"line {number}\n" for number in range(LINE_COUNT)))
        config = read_documented_config(directory, port).replace(
            'type("")', 'type("") custom-id("${MESSAGE}")'
        )
        with run_syslog_ng(directory, config):
            time.sleep(6)
            restore_objects()
            wait_until(lambda: count_lines() == LINE_COUNT, 90)
        return LINE_COUNT, count_lines()


run_script(check_behaviour)
