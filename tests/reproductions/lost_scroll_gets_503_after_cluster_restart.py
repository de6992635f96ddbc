"""R10: a scroll gets 404 if both its searchers are lost, and one "counts as lost once another process has its address".

Every node is killed and restarted at its address. The new leader reports an incomplete search tier for 30 s, so
`declare_loss` refuses, and the scroll's requests wait 8 s and get 503 on a green cluster.

The control restarts only the searchers.
"""

# Expected failure: depends on timing
# Duration: 25 s

from local_cluster import LocalCluster, send_request, send_with_retries
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[int, int]:
    with LocalCluster(searcher_count=2) as cluster:
        port = cluster.list_running_nodes("indexer")[0].port
        for number in range(3):
            send_with_retries(port, "POST", "/app/_doc", {"number": number})
        scroll_id = send_with_retries(port, "POST", "/app/_search?scroll=5m&size=1").body["_scroll_id"]
        nodes = cluster.list_running_nodes("searcher") if is_control else cluster.nodes
        for node in nodes:
            node.stop_process()
        for node in nodes:
            node.start_process()
        cluster.wait_until_ready()
        body = {"scroll": "5m", "scroll_id": scroll_id}
        return 404, send_request(port, "POST", "/_search/scroll", body).status


if __name__ == "__main__":
    run_script(check_behaviour)
