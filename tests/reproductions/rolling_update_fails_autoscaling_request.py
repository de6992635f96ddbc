"""A rolling update of all three roles fails no `GET /_autoscaling`, even for a client that never retries.

Trigger: one new node of each role starts, and once they are ready the oldest node of each role gets SIGTERM.
Control: the coordinators are not replaced.
"""

import collections
import time
from typing import Any

from known_support import send_http, send_until_answered
from operator_support import Bucket, ManualCluster, wait_until_green
from script_support import run_script

ROUND_COUNT = 4


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster(profile="cloud") as cluster:
        url, roles = Bucket(cluster.store.port).url, ["coordinator", "indexer", "searcher"]
        observer, *nodes = (cluster.start_node(role, url) for role in ["searcher", *roles, *roles])
        wait_until_green([observer, *nodes])
        for number in range(16):
            send_until_answered(observer.port, "POST", f"/logs-{number}/_doc", {"message": "line"})
        status_counts = collections.Counter[int]()
        for _ in range(ROUND_COUNT):
            replaced_roles = roles[1:] if is_control else roles
            new_nodes = [cluster.start_node(role, url) for role in replaced_roles]
            for node in new_nodes:
                send_until_answered(node.port, "GET", "/_ready")
            time.sleep(5)
            wait_until_green([observer])
            old_nodes = [next(node for node in nodes if node.role == role) for role in replaced_roles]
            nodes = [node for node in nodes if node not in old_nodes] + new_nodes
            for node in old_nodes:
                node.process.terminate()
            while any(node.is_running() for node in old_nodes):
                status_counts[send_http(observer.port, "GET", "/_autoscaling").status] += 1
                time.sleep(0.1)
        print(dict(status_counts))
        return {"failed_request_count": 0}, {
            "failed_request_count": status_counts.total() - status_counts[200]
        }


if __name__ == "__main__":
    run_script(check_behaviour)
