"""The upgrade from 0.5.0 keeps a correctly sampled type after the earliest documents were written again.

DUNLIN_OLD_BINARY is release 0.4.0, and DUNLIN_PREVIOUS_BINARY is release 0.5.0.
Trigger: 0.5.0 updates or overwrites the documents of 0.4.0, with a later `@timestamp` or without one. `--control` does not.
"""

# Runs: only when named

import os
import time
from typing import Any

from local_cluster import encode_bulk
from operator_support import Bucket, ManualCluster, stop_gracefully
from queries_support import SearchClient
from script_support import run_script

# The value of 0.4.0's 100 documents, the value of 0.5.0's 200 documents, and a bound.
VALUES = {"dates": ("2026-01-02T03:04:05Z", 1_767_323_045_000, '"2026-01-01"'), "numbers": (5, "none", "1")}
CASES = {
    f"{name}-{mode}": (mode, *values)
    for name, values in VALUES.items()
    for mode in ["untimed-update", "untimed-index", "timed-index", "equal-update"]
}


def fetch_readings(client: SearchClient, name: str) -> Any:
    fields = client.require_success("GET", f"/{name}/_field_caps?fields=value")["fields"]
    response = client.send_request(
        "POST", "/_query", {"query": f"FROM {name} | WHERE value > {CASES[name][3]} | STATS COUNT(*)"}
    )
    return list(fields["value"]), response.body.get("values", response.status)


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    start_time = int(time.time() - 600) * 1_000

    def create_document(mode: str, value: Any, offset: int) -> Any:
        return {"value": value} | (
            {}
            if mode.startswith("untimed")
            else {"@timestamp": start_time + (0 if mode.startswith("equal") else offset)}
        )

    with ManualCluster() as cluster:
        url = Bucket(cluster.store.port, "cluster").url
        nodes = cluster.start_cluster(url, binary=os.environ["DUNLIN_OLD_BINARY"])
        for name, (mode, value, _, _) in CASES.items():
            SearchClient(nodes[1].port).create_index(name, [create_document(mode, value, 0)] * 100)
        stop_gracefully(nodes)
        nodes = cluster.start_cluster(url, binary=os.environ["DUNLIN_PREVIOUS_BINARY"])
        client = SearchClient(nodes[1].port)
        for name, (mode, first_value, value, _) in CASES.items():
            fetch_readings(client, name)
            client.write_documents(name, [create_document(mode, value, 1_000)] * 200, first_id=100)
            if not is_control and mode.endswith("index"):
                client.write_documents(name, [create_document(mode, first_value, 2_000)] * 100)
            elif not is_control:
                lines = [
                    line
                    for id in range(100)
                    for line in ({"update": {"_id": str(id)}}, {"doc": {"state": "closed"}})
                ]
                assert not client.require_success("POST", f"/{name}/_bulk?refresh=true", encode_bulk(lines))[
                    "errors"
                ]
        expected = {name: fetch_readings(client, name) for name in CASES}
        stop_gracefully(nodes)
        client = SearchClient(cluster.start_cluster(url)[1].port)
        actual = {name: fetch_readings(client, name) for name in CASES}
        names = [name for name in CASES if expected[name] != actual[name]]
        return {name: expected[name] for name in names}, {name: actual[name] for name in names}


run_script(check_behaviour)
