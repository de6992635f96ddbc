"""An indexer and `verify` refuse a `--store` list in which one store is an outdated copy.

Trigger: a cluster has two stores. The one without the leader record is copied while the cluster runs. After
further writes the nodes are killed, and are started with the copy in place of that store.
Control: the store is copied after the kill, so the list is valid.
"""

# Duration: 25 s

import time

from local_cluster import send_request
from operator_support import Bucket, ManualCluster, run_verify, write_documents
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[dict[str, bool], dict[str, bool]]:
    with ManualCluster() as cluster:
        first, second, copy = (Bucket(cluster.store.port, prefix) for prefix in ("a", "b", "copy"))
        store_url = f"{first.url},{second.url}"
        nodes = cluster.start_cluster(store_url)
        original = second if first.get_object("meta/coordinator") else first
        if not is_control:
            original.copy_to(copy)
        for number in range(12):
            write_documents(nodes[1].port, [("logs", str(number))])
            time.sleep(1)
        for node in nodes:
            node.stop_process()
        if is_control:
            original.copy_to(copy)
        store_url = store_url.replace(original.url, copy.url)
        is_reported = "outdated copy" in run_verify(store_url)[1]
        _, indexer = (cluster.start_node(role, store_url) for role in ("coordinator", "indexer"))

        def is_ready() -> bool:
            return send_request(indexer.port, "GET", "/_ready").status == 200

        wait_until(lambda: is_ready() or not indexer.is_running(), 30)
        expected = {"is_reported": not is_control, "is_ready": is_control}
        return expected, {"is_reported": is_reported, "is_ready": is_ready()}


if __name__ == "__main__":
    run_script(check_behaviour)
