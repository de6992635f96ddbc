"""An item error affects only its item, and any number of small updates of a large document apply (W2, W12).

Trigger: a bulk has 1,000 small updates of a 15 MB document, and then one that would take it past 16 MiB.
Control: the oversized update is in a second bulk.
The store accepts 10 MB/s, which bounds the disk usage to 3 GB.
"""

# Duration: 20 s

from collections import Counter
from typing import Any

from local_cluster import LocalCluster, encode_bulk, send_request, send_with_retries
from queries_support import NODE_ARGUMENTS
from script_support import run_script

UPDATE_COUNT = 1_000
UPLOAD_BYTES_PER_SECOND = 10_000_000


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    role_arguments = {"indexer": NODE_ARGUMENTS, "searcher": NODE_ARGUMENTS}
    with LocalCluster(profile="cloud", role_arguments=role_arguments) as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        assert send_with_retries(port, "PUT", "/logs/_doc/1", {"padding": " " * 15_000_000}).status == 201
        cluster.set_store_faults({"upload_bytes_per_second": UPLOAD_BYTES_PER_SECOND})
        action = {"update": {"_id": "1"}}
        small_updates = b"".join(
            encode_bulk([action, {"doc": {"count": count}}]) for count in range(UPDATE_COUNT)
        )
        oversized_update = encode_bulk([action, {"doc": {"attachment": " " * 2_000_000}}])
        status_counts: Counter[int] = Counter()
        for body in [small_updates, oversized_update] if is_control else [small_updates + oversized_update]:
            response = send_request(port, "POST", "/logs/_bulk", body, timeout=700)
            print(f"status {response.status} after {response.end_time - response.start_time:.1f} s")
            if response.status != 200:
                document = send_with_retries(port, "GET", "/logs/_doc/1?_source=false").body
                return (
                    200,
                    f"{response.status}, with {document['_version'] - 1} updates applied: {response.body}",
                )
            status_counts.update(item["update"]["status"] for item in response.body["items"])
        return {200: UPDATE_COUNT, 400: 1}, dict(status_counts)


run_script(check_behaviour)
