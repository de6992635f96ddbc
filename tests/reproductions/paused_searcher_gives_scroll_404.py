"""A scroll gets the permanent 404 "expired, was closed or was lost" while its searchers are only paused.

Trigger: the searchers that hold a scroll pause for about 7 s, which removes them from the membership. The
same request succeeds after they resume, but a client has then already abandoned its export, since only a
503 means "retry".

Cause: `SearchClient::locate_holders` in dunlin-searcher/src/client.rs asks only current members. With no
possible holder left to ask, `answers.iter().all(..)` is true, and it reports `NotFound` although no holder
said so.

With `--control` the searcher is not paused.
"""

# Expected failure: depends on timing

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
