"""A shard whose needed log objects are all missing is not served, and `verify` reports it.

Trigger: a killed cluster's bucket lacks `log-*`, as after an incomplete copy. The head names the stream and has
committed records of it, which shows that the stream had data.
Control: the log objects stay in the bucket.
"""

# Duration: 35 s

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
        acknowledged |= write_documents(nodes[2].port, [("logs", f"new-{number}") for number in range(100)])
        for node in nodes:
            node.stop_process()
        assert len(acknowledged) == 200 and "100 committed documents" in run_verify(bucket.url)[1]
        for key in [] if is_control else bucket.list_keys("log-"):
            bucket.delete_object(key)
        verify_status, _ = run_verify(bucket.url)
        for node in nodes:
            node.start_process()
        health_path = "/_cluster/health?wait_for_status=green&timeout=1s"
        is_green = wait_until(lambda: send_request(nodes[1].port, "GET", health_path).status == 200, 15)
        _, found = search_documents(nodes[1].port, "logs")
        return verify_status == int(not is_control) and found in (None, acknowledged), (
            f"expected verify to exit with {int(not is_control)}, and an error or 200 hits;"
            f" actual verify {verify_status}, green {is_green}, hits {found and len(found)}"
        )


run_reproduction(check_behaviour)
