"""A mapping update of many indexes stays within the memory of the indexers, and fails no other write.

Trigger: a key creates 768 indexes with `number_of_shards: 15`, and sends `PUT /acme-*/_mapping` with
20,000 fields. The mapping is within every limit, since equal mappings count once. A change of the
retention or of the lifecycle policy of indexes that already share such a mapping takes the same path.

With --control the mapping has 50 fields.
"""

# Duration: 70 s

import time
from collections import Counter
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

INDEX_COUNT = 768
FIELD_COUNT = 50 if IS_CONTROL else 20_000
OBSERVATION_SECONDS = 10 if IS_CONTROL else 60


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster(indexer_count=2) as cluster:
        port = cluster.get_port("searcher")
        _, acme = cluster.create_key("acme", "acme-*", ["admin"])
        _, globex = cluster.create_key("globex", "globex-*", ["admin"])
        require_success(port, globex, "PUT", "/globex-logs/_doc/1", {"message": "first"})

        def create_index(number: int) -> None:
            require_success(port, acme, "PUT", f"/acme-{number}", {"settings": {"number_of_shards": 15}})

        with ThreadPoolExecutor(16) as executor:
            list(executor.map(create_index, range(INDEX_COUNT)))
        names = (f"service.module{number // 100}.attribute_name_{number}" for number in range(FIELD_COUNT))
        mapping = {"properties": {name: {"type": "keyword"} for name in names}}
        print(
            "mapping update:", describe_response(send_request(port, acme, "PUT", "/acme-*/_mapping", mapping))
        )
        statuses, deadline = [], time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            for node in cluster.nodes:
                if not node.is_running():
                    node.start_process()
            statuses.append(send_request(port, globex, "POST", "/globex-logs/_doc", {}, timeout=10).status)
            time.sleep(1)
        return (
            not cluster.killed_nodes and set(statuses) == {201},
            "no node exceeds its memory, and every write of another tenant gets 201",
            f"{cluster.describe_memory()}; the writes in the next {OBSERVATION_SECONDS} s got {dict(Counter(statuses))}",
        )


run_check(check_behaviour)
