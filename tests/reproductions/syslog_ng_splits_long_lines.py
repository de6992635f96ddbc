"""With the documented configuration, syslog-ng stores a long line as one document.

Trigger: a line of 1 MB, above the default `log-msg-size` of 64 KiB. With --control the line has 60 KB.
"""

from pathlib import Path

from clients_support import count_documents, get_api_port
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script, wait_until
from syslog_ng_support import read_documented_config, run_syslog_ng


def check_behaviour(is_control: bool) -> tuple[set[int], set[int]]:
    line_bytes = 60_000 if is_control else 1_000_000
    with LocalCluster() as cluster:
        port, directory = get_api_port(cluster), Path(cluster.directory)
        (directory / "app.log").write_text("payload," * (line_bytes // 8) + "\n")
        with run_syslog_ng(directory, read_documented_config(directory, port)):
            assert wait_until(lambda: count_documents(port, "logs-syslog-ng"), 60)
        hits = send_with_retries(port, "GET", "/logs-syslog-ng/_search").body["hits"]["hits"]
        return {line_bytes}, {len(hit["_source"]["message"]) for hit in hits}


run_script(check_behaviour)
