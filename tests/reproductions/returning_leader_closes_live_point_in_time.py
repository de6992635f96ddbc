"""A point in time whose holders were paused for a few seconds survives a later 30 s without a leader.

Trigger: both searchers are paused until the leader removes them. They resume while the coordinator is cut off for 32 s.
Eight clients retry their searches on the indexers, so that requests are pending when the partition ends.
Control: they send nothing until the searchers have rejoined.
"""

# Duration: 60 s

import signal
import time
from typing import Any

from local_cluster import send_request, send_with_retries
from membership_support import BackgroundLoop, DynamicCluster, get_health
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with DynamicCluster(has_link_faults=True) as cluster:
        coordinator, indexers = cluster.start_node("coordinator"), cluster.start_nodes("indexer", 4)
        searchers, indexer = cluster.start_nodes("searcher", 2), indexers[0]
        cluster.wait_until_ready()

        def wait_for_node_count(node_count: int) -> None:
            assert wait_until(lambda: get_health(indexer).get("number_of_nodes") == node_count, 40)

        assert send_with_retries(indexer.port, "PUT", "/logs/_doc/1", {"message": "line"}).status == 201
        body = {
            "pit": {"id": send_with_retries(indexer.port, "POST", "/logs/_pit?keep_alive=10m").body["id"]}
        }
        for searcher in searchers:
            searcher.process.send_signal(signal.SIGSTOP)
        wait_for_node_count(5)
        cluster.partition_nodes([coordinator], indexers + searchers)
        for searcher in searchers:
            searcher.process.send_signal(signal.SIGCONT)

        def send_search(thread_index: int) -> None:
            send_request(indexers[thread_index % len(indexers)].port, "POST", "/_search", body)

        retries = BackgroundLoop(send_search, 0 if is_control else 8)
        time.sleep(32)
        cluster.restore_links()
        wait_for_node_count(7)
        retries.stop_threads()
        time.sleep(2)
        return {"status": 200}, {"status": send_with_retries(indexer.port, "POST", "/_search", body).status}


if __name__ == "__main__":
    run_script(check_behaviour)
