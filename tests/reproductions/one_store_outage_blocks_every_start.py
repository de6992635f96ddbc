"""While one of several stores is down, a coordinator can be restarted and a searcher added.

Trigger: of 12 store URLs, one that holds neither `meta/` nor a log prefix is stopped. Writes and searches
continue. The coordinator is then killed and started again, and a second searcher is started.
Control: the store keeps running.
"""

from local_cluster import read_metrics, send_request
from operator_support import Bucket, ManualCluster, write_documents
from script_support import run_script, wait_until

STOPPED_STORE_INDEX = 5


def check_behaviour(is_control: bool) -> tuple[dict[str, bool], dict[str, bool]]:
    with ManualCluster() as cluster:
        second_store = cluster.start_second_store(cluster.store.port + 2)
        buckets = [Bucket(cluster.store.port, f"store-{index}") for index in range(12)]
        buckets[STOPPED_STORE_INDEX] = Bucket(second_store.port)
        store_url = ",".join(bucket.url for bucket in buckets)
        coordinator, searcher, _ = cluster.start_cluster(store_url, arguments=["--shards-per-indexer=2"])
        assert write_documents(searcher.port, [("logs", "first")])
        if not is_control:
            second_store.stop_process()
        assert write_documents(searcher.port, [("logs", "second")])
        coordinator.stop_process()
        coordinator.start_process()
        new_searcher = cluster.start_node("searcher", store_url)
        is_ready = wait_until(lambda: send_request(new_searcher.port, "GET", "/_ready").status == 200, 20)
        actual = {
            "has_leader": read_metrics(coordinator.port).get("dunlin_coordinator_is_leader") == 1,
            "is_searcher_ready": is_ready,
            "creates_index": send_request(searcher.port, "PUT", "/another").status == 200,
        }
        return dict.fromkeys(actual, True), actual


run_script(check_behaviour)
