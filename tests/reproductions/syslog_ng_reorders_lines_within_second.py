"""With the documented syslog-ng configuration, a sort by `@timestamp` returns a file's lines in their order.

Trigger: several lines in one second. `${ISODATE}` has no fraction, and four workers send the lines in separate bulks,
so the tie is broken by bulk. With --control the destination has `workers(1)`.
"""

import time
from pathlib import Path

from clients_support import count_documents, get_api_port
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script, wait_until
from syslog_ng_support import read_documented_config, run_syslog_ng

PACED_LINE_COUNT = 16
# The other lines are one burst of several batches.
LINE_COUNT = 10_000


def check_behaviour(is_control: bool) -> tuple[list[int], list[int]]:
    with LocalCluster() as cluster:
        port, directory = get_api_port(cluster), Path(cluster.directory)
        config = read_documented_config(directory, port)
        if is_control:
            config = config.replace("time_reopen(1)", "time_reopen(1) workers(1)")
        with (directory / "app.log").open("w", buffering=1) as input_file, run_syslog_ng(directory, config):
            for number in range(LINE_COUNT):
                input_file.write(f"frame {number}\n")
                if number < PACED_LINE_COUNT:
                    time.sleep(0.005)
            assert wait_until(lambda: count_documents(port, "logs-syslog-ng") == LINE_COUNT, 30)
        response = send_with_retries(
            port, "GET", f"/logs-syslog-ng/_search?sort=@timestamp&size={LINE_COUNT}"
        )
        numbers = [int(hit["_source"]["message"].split()[1]) for hit in response.body["hits"]["hits"]]
        return list(range(LINE_COUNT)), numbers


run_script(check_behaviour)
