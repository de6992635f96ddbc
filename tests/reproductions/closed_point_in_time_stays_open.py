"""A point in time or scroll never answers again after its DELETE succeeded, or after it got a 404.

Trigger: the node that gets the DELETE cannot reach one of the two holders. With `--lost`, both are paused until
the indexer answers 404, and the indexer is restarted before they resume. Needs `nft` and a network namespace.
Control: the DELETE reaches both holders.
"""

# Duration: 50 s
# Variants: --lost

import signal
import sys
from typing import Any

from local_cluster import encode_bulk, send_with_retries
from membership_support import DynamicCluster
from reads_support import require_status
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with DynamicCluster(has_link_faults=True) as cluster:
        cluster.start_node("coordinator")
        indexer, searchers = cluster.start_node("indexer"), cluster.start_nodes("searcher", 2)
        cluster.wait_until_ready()
        port, bulk = indexer.port, encode_bulk([{"index": {}}, {"message": "line"}] * 10)
        require_status(send_with_retries(port, "POST", "/logs/_bulk", bulk))
        pit = {"id": require_status(send_with_retries(port, "POST", "/logs/_pit?keep_alive=10m"))["id"]}
        page = require_status(send_with_retries(port, "POST", "/logs/_search?scroll=10m&size=2"))
        scroll = {"scroll_id": page["_scroll_id"]}

        def fetch_statuses(port: int) -> list[int]:
            requests = [("/_search", {"pit": pit}), ("/_search/scroll", scroll)]
            return [send_with_retries(port, "POST", *request).status for request in requests]

        if "--lost" in sys.argv and not is_control:
            for searcher in searchers:
                searcher.process.send_signal(signal.SIGSTOP)
            assert fetch_statuses(port) == [404, 404], "the contexts were not reported as lost"
            indexer.stop_process()
            indexer.start_process()
            for searcher in searchers:
                searcher.process.send_signal(signal.SIGCONT)
        else:
            if not is_control:
                cluster.block_links([indexer], [searchers[0].port + 1], "reject with tcp reset")
            require_status(send_with_retries(port, "DELETE", "/_pit", pit))
            require_status(send_with_retries(port, "DELETE", "/_search/scroll", scroll))
            cluster.restore_links()
        cluster.wait_until_ready()
        return [404] * 4, fetch_statuses(searchers[0].port) + fetch_statuses(port)


run_script(compute_results)
