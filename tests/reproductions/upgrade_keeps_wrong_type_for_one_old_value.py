"""The upgrade keeps a wrong type of 0.5.0 if the one oldest value lacks the type of the majority.

DUNLIN_OLD_BINARY is release 0.4.0, and DUNLIN_PREVIOUS_BINARY is release 0.5.0.
0.4.0 stores 10,000 words, and then 100 numbers in the newest row group, from which 0.5.0 chooses `long`.
Trigger: the first line has a number too. `--control` gives it a word.
"""

# Expected failure: needs an earlier release

import os
import time
from typing import Any

from operator_support import Bucket, ManualCluster, stop_gracefully
from queries_support import SearchClient
from script_support import run_script


def fetch_readings(client: SearchClient) -> tuple[Any, Any]:
    fields = client.require_success("GET", "/orders/_field_caps?fields=code")["fields"]
    counts = client.require_success("POST", "/_query", {"query": "FROM orders | STATS COUNT(code)"})
    return list(fields["code"]), counts["values"]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        url = Bucket(cluster.store.port, "cluster").url
        nodes = cluster.start_cluster(url, binary=os.environ["DUNLIN_OLD_BINARY"])
        client = SearchClient(nodes[1].port)
        start_time = (int(time.time()) - 600) * 1_000
        lines = [{"code": "refused" if is_control else 1}] + [{"code": "refused"}] * 10_000
        lines += [{"message": "idle"}] * 70_000 + [{"code": "refused"}] + [{"code": 1}] * 100
        client.create_index(
            "orders", [{"@timestamp": start_time + offset, **line} for offset, line in enumerate(lines)]
        )
        stop_gracefully(nodes)
        nodes = cluster.start_cluster(url, binary=os.environ["DUNLIN_PREVIOUS_BINARY"])
        previous_readings = fetch_readings(SearchClient(nodes[1].port))
        assert previous_readings[0] == ["long"], previous_readings
        stop_gracefully(nodes)
        return (["text"], [[10_102]]), fetch_readings(SearchClient(cluster.start_cluster(url)[1].port))


run_script(check_behaviour)
