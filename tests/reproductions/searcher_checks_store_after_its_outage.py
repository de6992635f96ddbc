"""A searcher that started while one of several stores was down checks that store when it returns.

Trigger: of 12 store URLs, one that holds neither `meta/` nor a log prefix is stopped. A searcher is started
whose list names an empty prefix in its place. The store then returns, and the searcher must exit.
Control: its list is right, and it finds every document.
"""

from local_cluster import send_request
from operator_support import Bucket, ManualCluster, search_documents, write_documents
from script_support import run_script, wait_until

STOPPED_STORE_INDEX = 5


def check_behaviour(is_control: bool) -> tuple[dict[str, bool], dict[str, bool]]:
    with ManualCluster() as cluster:
        second_store = cluster.start_second_store(cluster.store.port + 2)
        buckets = [Bucket(cluster.store.port, f"store-{index}") for index in range(12)]
        original, empty = Bucket(second_store.port, "original"), Bucket(second_store.port, "empty")
        buckets[STOPPED_STORE_INDEX] = original
        store_url = ",".join(bucket.url for bucket in buckets)
        nodes = cluster.start_cluster(store_url, arguments=["--shards-per-indexer=2"])
        acknowledged = write_documents(nodes[1].port, [("logs", "first")])
        second_store.stop_process()
        new_url = store_url if is_control else store_url.replace(original.url, empty.url)
        searcher = cluster.start_node("searcher", new_url)
        actual = {
            "is_ready": wait_until(lambda: send_request(searcher.port, "GET", "/_ready").status == 200, 30)
        }
        second_store.start_process()
        if is_control:
            actual["has_checked"] = wait_until(lambda: "has passed its check" in searcher.read_log(), 30)
            actual["finds_documents"] = search_documents(searcher.port, "logs")[1] == acknowledged
        else:
            actual["has_exited"] = wait_until(lambda: not searcher.is_running(), 30)
            actual["names_cause"] = "original order" in searcher.read_log()
        return dict.fromkeys(actual, True), actual


run_script(check_behaviour)
