"""`dunlin verify` names each index in which a shard is ahead of the catalog, and none of a running cluster.

Trigger: the catalog's head is restored from before a deletion, a change of retention and a creation.
Control: the head is not restored, and `verify` runs while such changes are made.
"""

from concurrent.futures import ThreadPoolExecutor

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, run_verify, start_nodes, stop_gracefully, write_documents
from script_support import run_script

CATALOG_HEAD = "meta/shards/00000/head"
DIFFERENCES = ["has deleted index [deleted]", "mappings of index [changed]", "has the unknown index"]


def change_indexes(port: int, round_count: int) -> None:
    for number in range(round_count):
        assert len(write_documents(port, [("deleted", "2"), (f"created-{number}", "1")])) == 2
        assert send_with_retries(port, "DELETE", "/deleted").status == 200
        settings = {"retention": f"{100 + number}d"}
        assert send_with_retries(port, "PUT", "/changed/_settings", settings).status == 200


def compute_results(is_control: bool) -> tuple[tuple[int, list[str]], tuple[int, list[str]]]:
    with ManualCluster() as cluster, ThreadPoolExecutor() as executor:
        bucket = Bucket(cluster.store.port)
        nodes = cluster.start_cluster(bucket.url)
        assert len(write_documents(nodes[1].port, [("deleted", "1"), ("changed", "1")])) == 2
        stop_gracefully(nodes)
        early_head = bucket.get_object(CATALOG_HEAD)
        start_nodes(nodes)
        changes = executor.submit(change_indexes, nodes[1].port, 40 if is_control else 1)
        while not changes.done():
            status, output = run_verify(bucket.url)
            assert status == 0, output
        changes.result()
        stop_gracefully(nodes)
        if not is_control:
            bucket.delete_head_copies()
            bucket.put_object(CATALOG_HEAD, early_head)
        status, output = run_verify(bucket.url)
        actual = (status, [difference for difference in DIFFERENCES if difference in output])
        return (0, []) if is_control else (1, DIFFERENCES), actual


run_script(compute_results)
