"""`dunlin verify` names every damaged object, and passes a sound bucket.

Triggers:
- A changed byte in `meta/coordinator`, with which no node can start.
- A changed byte in a bundle's directory.
- Two corrupt heads and a missing bundle of a third shard.
- A missing log object that a later one refers to.
- The reverse: a foreign key such as `other//x` beside a cluster at the bucket's root.
Control: a changed byte in a segment, and a missing bundle.
"""

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, run_verify, start_nodes, stop_gracefully, write_documents
from script_support import run_reproduction


def get_slot(key: str) -> str:
    return key.rsplit("/", 1)[1]


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        nodes = cluster.start_cluster(bucket.url)
        write_documents(nodes[2].port, [("logs", "committed")])
        stop_gracefully(nodes)
        [bundle_key] = bucket.list_keys("data-")
        start_nodes(nodes)
        # Keeps the records in the log, whenever the next commit is due.
        cluster.set_store_faults({"slow_prefixes": {f"data-{index}": 60_000 for index in range(8)}})
        for _ in range(5):
            assert send_with_retries(nodes[2].port, "POST", "/logs/_doc", {"message": "logged"}).status == 201
        for node in [*nodes, cluster.store]:
            node.stop_process()
        cluster.store.start_process()
        send_with_retries(cluster.store.port, "GET", "/_admin/stats")
        assert "5 log records await" in run_verify(bucket.url)[1]
        log_key = [
            key
            for key in sorted(bucket.list_keys("log-"), key=get_slot)
            if bucket.get_object(key) != b"fence"
        ][-3]
        # Each case maps a key to the offset of a changed byte, or to None for a deletion.
        cases = (
            [{bundle_key: 20}, {bundle_key: None}]
            if is_control
            else [
                {"meta/coordinator": 10},
                {bundle_key: -10},
                {"meta/shards/00005/head": 10, "meta/shards/00006/head": 10, bundle_key: None},
                {log_key: None},
            ]
        )
        failure_count = 0
        for case in cases:
            originals = {key: bucket.get_object(key) for key in case}
            for key, offset in case.items():
                if offset is None:
                    bucket.delete_object(key)
                else:
                    body = bytearray(originals[key])
                    body[offset] ^= 1
                    bucket.put_object(key, bytes(body))
            status, output = run_verify(bucket.url)
            unnamed_keys = [key for key in case if key not in output]
            print(f"{case}: exit status {status}, not named: {unnamed_keys}")
            failure_count += status != 1 or bool(unnamed_keys)
            for key, body in originals.items():
                bucket.put_object(key, body)
        bucket.put_object("other/x" if is_control else "other//x", b"foreign")
        status, _ = run_verify(bucket.url)
        print(f"a sound bucket with a foreign key: exit status {status}")
        failure_count += status != 0
        return (
            failure_count == 0,
            f"expected the right result in {len(cases) + 1} cases, actual {failure_count} wrong",
        )


run_reproduction(check_behaviour)
