"""An indexer keeps writing and serving while its log prefixes answer, although the store of `meta/` is down.

Trigger: of 12 store URLs with cloud latency, the one that holds `meta/` and no log prefix is stopped. No node
is paused. A client overwrites and searches one document for up to 60 s, and the other stores stall for 1 s
before each write. The stalls only make the failure earlier.
Control: the store keeps running.
"""

import time

from local_cluster import send_request
from operator_support import Bucket, ManualCluster, write_documents
from script_support import run_reproduction

META_STORE_INDEX = 3


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster("cloud") as cluster:
        second_store = cluster.start_second_store(cluster.store.port + 2)
        buckets = [Bucket(cluster.store.port, f"store-{index}") for index in range(12)]
        buckets[META_STORE_INDEX] = Bucket(second_store.port)
        store_url = ",".join(bucket.url for bucket in buckets)
        searcher = cluster.start_cluster(store_url, arguments=["--shards-per-indexer=2"])[1]
        assert write_documents(searcher.port, [("logs", "first")])
        assert buckets[META_STORE_INDEX].get_object("meta/coordinator")
        if not is_control:
            second_store.stop_process()
        start_time = time.monotonic()
        while (elapsed_seconds := time.monotonic() - start_time) < 60:
            cluster.set_store_faults({"stall_ms": 1000})
            write = send_request(searcher.port, "PUT", "/logs/_doc/first", {"message": "line"})
            search = send_request(searcher.port, "GET", "/logs/_search")
            if write.status == search.status == 503:
                retry = send_request(searcher.port, "PUT", "/logs/_doc/first", {"message": "line"})
                if retry.status != 200:
                    return False, f"expected 200; actual from second {elapsed_seconds:.0f} on: {retry}"
            time.sleep(0.5)
        return True, "writes and searches were served for 60 s"


run_reproduction(check_behaviour)
