"""A searcher refuses a `--store` list in which one store is an outdated copy.

Trigger: of two stores, the one without the leader record is copied before any write. After a restart, a new searcher
lists the copy, which has no segment. Control: that searcher lists the original.
"""

from typing import Any

from known_support import send_http
from operator_support import Bucket, ManualCluster, stop_gracefully, write_documents
from script_support import run_script, wait_until

INDEX_NAMES = [f"logs-{number}" for number in range(32)]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        first, second, copy = (Bucket(cluster.store.port, prefix) for prefix in ("a", "b", "copy"))
        store_url = f"{first.url},{second.url}"
        nodes = cluster.start_cluster(store_url)
        original = second if first.get_object("meta/coordinator") else first
        original.copy_to(copy)
        write_documents(nodes[1].port, [(name, "1") for name in INDEX_NAMES])
        stop_gracefully(nodes)
        for role_index in (0, 2):
            nodes[role_index].start_process()
        searcher = cluster.start_node(
            "searcher", store_url if is_control else store_url.replace(original.url, copy.url)
        )

        def is_ready() -> bool:
            return send_http(searcher.port, "GET", "/_ready").status == 200

        wait_until(lambda: is_ready() or not searcher.is_running(), 60)
        actual = {"is_reported": "outdated copy" in searcher.read_log(), "is_ready": is_ready()}
        return {"is_reported": not is_control, "is_ready": is_control}, actual


if __name__ == "__main__":
    run_script(check_behaviour)
