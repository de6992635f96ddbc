"""A scroll gets a 503, not a 404, while its searchers are paused.

Trigger: the searchers that hold a scroll pause for about 7 s, which removes them from the membership. The
same request succeeds after they resume. A client abandons its export on a 404.

With `--control` the searcher is not paused.
"""

import signal
import time
from typing import Any

from local_cluster import LocalCluster, send_request
from reads_support import require_status, run_main, write_documents


def run_test(is_control: bool) -> tuple[bool, str, Any]:
    with LocalCluster() as cluster:
        port, searcher = (
            cluster.list_running_nodes("indexer")[0].port,
            cluster.list_running_nodes("searcher")[0],
        )
        write_documents(port, "logs", 0, 100)
        scroll_id = require_status(send_request(port, "POST", "/logs/_search?scroll=10m"))["_scroll_id"]
        body = {"scroll": "10m", "scroll_id": scroll_id}
        body["scroll_id"] = require_status(send_request(port, "POST", "/_search/scroll", body))["_scroll_id"]
        if not is_control:
            searcher.process.send_signal(signal.SIGSTOP)
        time.sleep(7)
        statuses = [send_request(port, "POST", "/_search/scroll", body, timeout=20).status]
        searcher.process.send_signal(signal.SIGCONT)
        time.sleep(5)
        statuses.append(send_request(port, "POST", "/_search/scroll", body, timeout=20).status)
        return (
            statuses[0] in (200, 503) and statuses[1] == 200,
            "200 or 503 during the pause, then 200",
            statuses,
        )


run_main(run_test)
