"""The upgrade from 0.5.0 changes a correctly sampled type if the oldest live value by `@timestamp` arrived later.

DUNLIN_OLD_BINARY is release 0.4.0, and DUNLIN_PREVIOUS_BINARY is release 0.5.0.
Trigger: 0.5.0 stores one line with an earlier `@timestamp` in `late`, and deletes the lines of 0.4.0 in `deleted`.
`--control` does neither.
"""

# Expected failure: needs an earlier release

import os
import time
from typing import Any

from operator_support import Bucket, ManualCluster, stop_gracefully
from queries_support import SearchClient
from script_support import run_script

INDEX_NAMES = ("late", "deleted")


def fetch_readings(client: SearchClient, index_name: str) -> tuple[Any, int]:
    fields = client.require_success("GET", f"/{index_name}/_field_caps?fields=created")["fields"]
    query = {"query": f'FROM {index_name} | WHERE created > "2026-01-01" | STATS COUNT(*)'}
    return list(fields["created"]), client.send_request("POST", "/_query", query).status


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        url = Bucket(cluster.store.port, "cluster").url
        nodes = cluster.start_cluster(url, binary=os.environ["DUNLIN_OLD_BINARY"])
        for name in INDEX_NAMES:
            SearchClient(nodes[1].port).create_index(name, [{"created": "2026-01-02T03:04:05Z"}] * 100)
        stop_gracefully(nodes)
        nodes = cluster.start_cluster(url, binary=os.environ["DUNLIN_PREVIOUS_BINARY"])
        client, line = SearchClient(nodes[1].port), {"created": 1_767_323_045_000}
        for name in INDEX_NAMES:
            fetch_readings(client, name)
            client.write_documents(name, [line] * 200, first_id=100)
        if not is_control:
            client.write_documents(
                "late", [{**line, "@timestamp": int(time.time() - 600) * 1_000}], first_id=300
            )
            query = {"query": {"ids": {"values": [str(number) for number in range(100)]}}}
            client.require_success("POST", "/deleted/_delete_by_query?refresh=true", query)
        expected = [fetch_readings(client, name) for name in INDEX_NAMES]
        stop_gracefully(nodes)
        client = SearchClient(cluster.start_cluster(url)[1].port)
        return expected, [fetch_readings(client, name) for name in INDEX_NAMES]


run_script(check_behaviour)
