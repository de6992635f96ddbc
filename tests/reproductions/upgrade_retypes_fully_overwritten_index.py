"""The upgrade from 0.5.0 keeps a correctly sampled type after every document was written again.

DUNLIN_OLD_BINARY is release 0.4.0, and DUNLIN_PREVIOUS_BINARY is release 0.5.0.
Trigger: 0.5.0 overwrites its own documents, and then those of 0.4.0. `--control` overwrites only those of 0.4.0.
"""

# Expected failure: needs an earlier release

import os
from typing import Any

from operator_support import Bucket, ManualCluster, stop_gracefully
from queries_support import SearchClient
from script_support import run_script


def fetch_types(client: SearchClient) -> list[str]:
    return list(client.require_success("GET", "/logs/_field_caps?fields=value")["fields"]["value"])


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    numbers, words = [{"value": 5}] * 100, [{"value": "none"}] * 200
    with ManualCluster() as cluster:
        url = Bucket(cluster.store.port, "cluster").url
        nodes = cluster.start_cluster(url, binary=os.environ["DUNLIN_OLD_BINARY"])
        SearchClient(nodes[1].port).create_index("logs", numbers)
        stop_gracefully(nodes)
        nodes = cluster.start_cluster(url, binary=os.environ["DUNLIN_PREVIOUS_BINARY"])
        client = SearchClient(nodes[1].port)
        expected = fetch_types(client)
        for _ in range(1 if is_control else 2):
            client.write_documents("logs", words, first_id=100)
        client.write_documents("logs", numbers)
        stop_gracefully(nodes)
        return expected, fetch_types(SearchClient(cluster.start_cluster(url)[1].port))


run_script(check_behaviour)
