"""Expired rows leave results at most a quarter of the retention period late.

Trigger: one bulk holds a line dated slightly ahead and a line dated much further ahead. By default the
first is dated now and the second 9 minutes ahead. With --far, the first is dated 10.2 minutes ahead (as
with a wrong time zone) and the second in the year 2099; that run takes 12 minutes.
Control: the second line is left out.
"""

# Duration: 80 s

import sys
import time
from typing import Any

from local_cluster import LocalCluster, send_with_retries
from script_support import run_script
from writes_support import require_status, send_bulk

RETENTION_SECONDS = 20
# A quarter of the period, the commit interval, two maintenance passes and the clock tolerance.
TOLERANCE_SECONDS = 60


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    is_far = "--far" in sys.argv
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        settings = {"settings": {"index.retention": f"{RETENTION_SECONDS}s", "number_of_shards": 1}}
        require_status(send_with_retries(port, "PUT", "/events", settings), 200)
        now = time.time()
        line_time = now + 612 if is_far else now
        outlier_time = 4_070_908_800 if is_far else now + 540
        lines = [{"index": {"_index": "events", "_id": "line"}}, {"@timestamp": int(line_time * 1000)}]
        if not is_control:
            lines += [
                {"index": {"_index": "events", "_id": "outlier"}},
                {"@timestamp": int(outlier_time * 1000)},
            ]
        assert all(item["status"] == 201 for item in send_bulk(port, lines))
        deadline = line_time + RETENTION_SECONDS + TOLERANCE_SECONDS
        time.sleep(line_time + RETENTION_SECONDS - time.time())
        while True:
            query = {"query": {"ids": {"values": ["line"]}}}
            count = require_status(send_with_retries(port, "POST", "/events/_count", query), 200)["count"]
            if count == 0 or time.time() > deadline:
                return "0 expired lines in results", f"{count} expired lines in results"
            time.sleep(1)


run_script(check_behaviour)
