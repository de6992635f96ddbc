"""A write that is acknowledged after the bucket's heads were replaced by older versions is stored.

Trigger: the heads of a stopped cluster are saved. The nodes start, and the heads are put back while they
run. A client then writes at once.
Control: the heads are put back before the nodes start.
"""

from operator_support import (
    Bucket,
    ManualCluster,
    search_documents,
    start_nodes,
    stop_gracefully,
    write_documents,
)
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[dict[str, int], dict[str, int]]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        _, searcher, indexer = nodes = cluster.start_cluster(bucket.url)
        write_documents(indexer.port, [("logs", "first")])
        stop_gracefully(nodes)
        heads = {key: bucket.get_object(key) for key in bucket.list_keys("meta/shards/")}
        if not is_control:
            start_nodes(nodes)
        for key, content in heads.items():
            bucket.put_object(key, content)
        if is_control:
            start_nodes(nodes)
        acknowledged = write_documents(indexer.port, [("logs", str(number)) for number in range(10)])
        assert len(acknowledged) == 10
        for node in nodes:
            node.stop_process()
        start_nodes(nodes)
        assert wait_until(lambda: search_documents(searcher.port, "logs")[1] is not None, 30)
        return {"lost_count": 0}, {
            "lost_count": len(acknowledged - search_documents(searcher.port, "logs")[1])
        }


if __name__ == "__main__":
    run_script(check_behaviour)
