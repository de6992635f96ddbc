"""A shard whose head is missing is not served, its data objects stay unchanged, and `verify` reports it.

Trigger: a stopped cluster's bucket lacks the head of one shard, as after an incomplete copy. The catalog
places an index on that shard, and the shard's data objects are in the bucket.
Control: the head stays in the bucket.
"""

# Duration: 65 s

import time

from operator_support import (
    Bucket,
    ManualCluster,
    run_verify,
    search_documents,
    send_request,
    write_documents,
)
from script_support import run_reproduction, wait_until


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        nodes = cluster.start_cluster(bucket.url)
        acknowledged = write_documents(nodes[2].port, [("logs", f"old-{number}") for number in range(100)])
        assert wait_until(lambda: "100 committed documents" in run_verify(bucket.url)[1], 30)
        time.sleep(2)
        for node in nodes:
            node.stop_process()
        data_objects = {key: bucket.get_object(key) for key in bucket.list_keys("data-")}
        head_key = f"meta/shards/{next(iter(data_objects)).split('/')[1]}/head"
        if not is_control:
            bucket.delete_object(head_key)
        verify_status, verify_output = run_verify(bucket.url)
        print(verify_output)
        for node in nodes:
            node.start_process()
        health_path = "/_cluster/health?wait_for_status=green&timeout=1s"
        is_green = wait_until(lambda: send_request(nodes[1].port, "GET", health_path).status == 200, 20)
        _, found = search_documents(nodes[1].port, "logs")
        get_status = send_request(nodes[1].port, "GET", "/logs/_doc/old-1").status
        write_documents(nodes[2].port, [("logs", "new")], send_request)
        time.sleep(14)
        overwritten = [key for key, body in data_objects.items() if bucket.get_object(key) != body]
        is_verify_correct = verify_status == (0 if is_control else 1)
        is_correct = (
            is_verify_correct and found in (None, acknowledged) and get_status != 404 and not overwritten
        )
        return is_correct, (
            f"expected verify to exit with {int(not is_control)}, an error or 100 hits, no 404 and no overwritten object;"
            f" actual verify {verify_status}, green {is_green}, hits {found if found is None else len(found)},"
            f" get {get_status}, overwritten {overwritten}"
        )


run_reproduction(check_behaviour)
