"""A bulk that makes progress continues through the failover of its owner (docs/api.md, Errors in a bulk).

Trigger: the owner is killed 7.3 s into a bulk that takes longer.
Cause: `wait_for_expiry` in dunlin-router/src/delivery.rs asks for progress only just before the deadline. If the shard has no
owner then, or the new one has not received the batch yet, it gives up, however recent the last record was.
Control: the owner is killed after 2 s.
"""

# Duration: 90 s

import threading
import time
from typing import Any

from local_cluster import LocalCluster, encode_bulk, read_metrics, send_request, send_with_retries
from queries_support import NODE_ARGUMENTS
from script_support import run_script

# Updates that cycle through at most 64 MiB of documents fit one log record, and finish before the kill.
DOCUMENT_COUNT = 80


def count_operations(indexer: Any) -> float:
    return sum(value for name, value in read_metrics(indexer.port).items() if "operations" in name)


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    role_arguments = {"indexer": NODE_ARGUMENTS, "searcher": NODE_ARGUMENTS}
    with LocalCluster(2, profile="cloud", role_arguments=role_arguments) as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        time.sleep(8)
        for number in range(DOCUMENT_COUNT):
            assert (
                send_with_retries(port, "PUT", f"/logs/_doc/{number}", {"padding": " " * 10**6}).status == 201
            )
        owner = max(cluster.list_running_nodes("indexer"), key=count_operations)
        assert count_operations(owner) >= DOCUMENT_COUNT
        lines: list[Any] = []
        for number in range(2_000):
            lines += [{"update": {"_id": str(number % DOCUMENT_COUNT)}}, {"doc": {"count": number}}]
        timer = threading.Timer(2.0 if is_control else 7.3, owner.stop_process)
        timer.start()
        response = send_request(
            port, "POST", "/logs/_bulk?filter_path=errors", encode_bulk(lines), timeout=200
        )
        timer.join()
        duration = response.end_time - response.start_time
        assert duration > 8, f"the bulk took only {duration:.1f} s; it needs more updates"
        print(f"the bulk took {duration:.1f} s")
        return 200, response.status


run_script(check_behaviour)
