"""After a large mapping update, its indexes can still be changed and deleted.

Trigger: `PUT /acme-*/_mapping` with 50,000 fields on 256 indexes that share a shard. The mapping is within
every limit.

With --control the mapping has 50 fields.
"""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

from guards_support import (
    IS_CONTROL,
    SecuredCluster,
    describe_response,
    require_success,
    run_check,
    send_request,
)

INDEX_COUNT = 256
FIELD_COUNT = 50 if IS_CONTROL else 50_000


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster() as cluster:
        port = cluster.get_port("searcher")
        _, acme = cluster.create_key("acme", "acme-*", ["admin"])

        def create_index(number: int) -> None:
            require_success(port, acme, "PUT", f"/acme-{number}", {"settings": {"number_of_shards": 7}})

        with ThreadPoolExecutor(16) as executor:
            list(executor.map(create_index, range(INDEX_COUNT)))
        names = (f"service.module{number // 100}.attribute_name_{number}" for number in range(FIELD_COUNT))
        mapping = {"properties": {name: {"type": "keyword"} for name in names}}
        print(
            "mapping update:", describe_response(send_request(port, acme, "PUT", "/acme-*/_mapping", mapping))
        )
        requests = [("PUT", "/acme-0/_settings", {"retention": "400d"}), ("DELETE", "/acme-1", None)]
        with ThreadPoolExecutor(2) as executor:
            statuses = list(executor.map(lambda request: send_request(port, acme, *request).status, requests))
        with open(cluster.list_running_nodes("indexer")[0].data_directory + ".log") as log_file:
            print(*[line for line in log_file if "cannot deliver" in line][-1:], end="")
        return (
            statuses == [200, 200],
            "a later change of one index's retention and a deletion of another get [200, 200]",
            statuses,
        )


run_check(check_behaviour)
