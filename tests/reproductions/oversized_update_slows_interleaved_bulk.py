"""An item error affects only its item, and any number of small updates of a large document apply (W2, W12).

Trigger: 1,000 small updates of a 15 MB document alternate with those of a tiny one, and the last update of the bulk
would take the large one past 16 MiB. Control: the oversized update is in a second bulk.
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
PADDING_BYTES = {"large": 15_000_000, "small": 10}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    role_arguments = {"indexer": NODE_ARGUMENTS, "searcher": NODE_ARGUMENTS}
    with LocalCluster(profile="cloud", role_arguments=role_arguments) as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        for document_id, byte_count in PADDING_BYTES.items():
            document = {"padding": " " * byte_count}
            assert send_with_retries(port, "PUT", f"/logs/_doc/{document_id}", document).status == 201
        cluster.set_store_faults({"upload_bytes_per_second": UPLOAD_BYTES_PER_SECOND})
        small_updates = b"".join(
            encode_bulk([{"update": {"_id": document_id}}, {"doc": {"count": count}}])
            for count in range(UPDATE_COUNT)
            for document_id in PADDING_BYTES
        )
        large_update = encode_bulk([{"update": {"_id": "large"}}, {"doc": {"attachment": " " * 2_000_000}}])
        status_counts: Counter[int] = Counter()
        for body in [small_updates, large_update] if is_control else [small_updates + large_update]:
            response = send_request(port, "POST", "/logs/_bulk", body, timeout=700)
            print(f"status {response.status} after {response.end_time - response.start_time:.1f} s")
            if response.status != 200:
                version = send_with_retries(port, "GET", "/logs/_doc/large?_source=false").body["_version"]
                return 200, f"{response.status}, with {version - 1} updates applied: {response.body}"
            status_counts.update(item["update"]["status"] for item in response.body["items"])
        return {200: 2 * UPDATE_COUNT, 400: 1}, dict(status_counts)


run_script(check_behaviour)
