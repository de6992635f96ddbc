"""Searchers that lose only the coordinator continue to search, and keep their points in time (T6, R9, R10).

Trigger: the links between the coordinator and both searchers fail for 45 s. Every other link works. Needs `nft` and a
network namespace.
Control: the coordinator's links to all nodes fail.
"""

# Duration: 65 s

import time
from typing import Any

from history_support import send_http, send_until_answered
from membership_support import DynamicCluster
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with DynamicCluster(has_link_faults=True) as cluster:
        coordinator = cluster.start_node("coordinator")
        indexers, searchers = cluster.start_nodes("indexer", 2), cluster.start_nodes("searcher", 2)
        cluster.wait_until_ready()
        port = searchers[0].port
        assert send_until_answered(port, "POST", "/logs/_doc?refresh=true", {"message": "line"}).status == 201
        body = {"pit": {"id": send_until_answered(port, "POST", "/logs/_pit?keep_alive=10m").body["id"]}}
        cluster.partition_nodes([coordinator], searchers + (indexers if is_control else []))
        time.sleep(40)
        actual = {
            "ready": send_http(port, "GET", "/_ready").status,
            "point in time": send_http(port, "POST", "/_search", body).status,
            "search": send_http(port, "GET", "/logs/_search").status,
        }
        cluster.restore_links()
        time.sleep(8)
        actual["point in time after the fault"] = send_until_answered(port, "POST", "/_search", body).status
        return dict.fromkeys(actual, 200), actual


run_script(check_behaviour)
