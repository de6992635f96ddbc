"""The remedies that `dunlin verify` names for an older catalog end its errors.

Trigger: the catalog's head is from two ownerships before a deletion, a change of retention and a creation, and has no
newer copy. The operator repeats the first two, and deletes the unknown index.
Control: the head is not restored.
"""

import re

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, run_verify, start_nodes, stop_gracefully, write_documents
from script_support import run_script, wait_until

CATALOG_HEAD = "meta/shards/00000/head"


def check_behaviour(is_control: bool) -> tuple[dict[str, int], dict[str, int]]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        nodes = cluster.start_cluster(bucket.url)
        port = nodes[1].port
        assert len(write_documents(port, [("deleted", "1"), ("changed", "1")])) == 2
        stop_gracefully(nodes)
        early_head = bucket.get_object(CATALOG_HEAD)
        start_nodes(nodes)
        stop_gracefully(nodes)
        start_nodes(nodes)
        assert write_documents(port, [("created", "1")])
        assert send_with_retries(port, "DELETE", "/deleted").status == 200
        assert send_with_retries(port, "PUT", "/changed/_settings", {"retention": "1d"}).status == 200
        stop_gracefully(nodes)
        if not is_control:
            bucket.delete_head_copies()
            bucket.put_object(CATALOG_HEAD, early_head)
        start_nodes(nodes)

        send_with_retries(port, "DELETE", "/deleted")
        for uuid in re.findall(r"unknown index (\w+)", run_verify(bucket.url)[1]):
            assert send_with_retries(port, "DELETE", f"/_dangling/{uuid}").status == 400
            send_with_retries(port, "DELETE", f"/_dangling/{uuid}?accept_data_loss=true")
        send_with_retries(port, "PUT", "/hidden", {"settings": {"hidden": True}})
        for index in ["changed", "hidden"]:
            uuid = send_with_retries(port, "GET", f"/{index}").body[index]["settings"]["index"]["uuid"]
            assert send_with_retries(port, "DELETE", f"/_dangling/{uuid}?accept_data_loss=true").status == 400
        day_counts = iter(range(100, 200))

        def change_retention_and_verify() -> bool:
            send_with_retries(port, "PUT", "/changed/_settings", {"retention": f"{next(day_counts)}d"})
            return run_verify(bucket.url)[0] == 0

        wait_until(change_retention_and_verify, 15, 1)
        status, output = run_verify(bucket.url)
        print(output)
        count = send_with_retries(port, "GET", "/changed/_count").body["count"]
        return {"verify_status": 0, "count": 1}, {"verify_status": status, "count": count}


run_script(check_behaviour)
