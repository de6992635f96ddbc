"""After a bucket has been spread over two stores, a start with the two in reverse order loses no write.

Trigger: a stopped cluster's bucket is copied to a second store, so that each store has the keys that the new
list assigns to it, and `meta/store-list` is deleted from each, as the manual says. The cluster runs on both
and is stopped. It is then started with the URLs in reverse order.
Control: `meta/store-id` is deleted from each store too.
"""

from local_cluster import send_request
from operator_support import (
    Bucket,
    ManualCluster,
    search_documents,
    stop_gracefully,
    wait_until_green,
    write_documents,
)
from script_support import run_reproduction, wait_until

ARGUMENTS = ["--shards-per-indexer=2"]


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        first, second = Bucket(cluster.store.port, "a"), Bucket(cluster.store.port, "b")
        nodes = cluster.start_cluster(first.url, arguments=ARGUMENTS)
        acknowledged = write_documents(nodes[1].port, [("logs", "one-store")])
        stop_gracefully(nodes)
        first.copy_to(second)
        for bucket in (first, second):
            for key in ["meta/store-list"] + ["meta/store-id"] * is_control:
                bucket.delete_object(key)
        nodes = cluster.start_cluster(f"{first.url},{second.url}", arguments=ARGUMENTS)
        acknowledged |= write_documents(nodes[1].port, [("logs", "two-stores")])
        stop_gracefully(nodes)
        nodes = [
            cluster.start_node(role, f"{second.url},{first.url}", arguments=ARGUMENTS)
            for role in ("coordinator", "searcher", "indexer")
        ]
        searcher = nodes[1]
        assert wait_until(
            lambda: not searcher.is_running() or send_request(searcher.port, "GET", "/_ready").status == 200,
            30,
        )
        if not searcher.is_running():
            return "original order" in searcher.read_log(), searcher.read_log().splitlines()[-1]
        wait_until_green(nodes)
        found = search_documents(searcher.port, "logs")[1]
        return found == acknowledged, f"expected a refusal to start, or {acknowledged}; actual: {found}"


run_reproduction(check_behaviour)
