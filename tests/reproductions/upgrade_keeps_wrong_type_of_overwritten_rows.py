"""The upgrade from 0.5.0 replaces a wrongly sampled type that hides most values of an index of 0.4.0.

DUNLIN_OLD_BINARY is release 0.4.0, and DUNLIN_PREVIOUS_BINARY is release 0.5.0.
Trigger: 0.4.0 stores 400 words, and overwrites ten of them with a number or a date. 0.5.0 takes the type from those,
stores further words, and merges the segments. In `--control` the ten documents have new ids.
"""

# Expected failure: needs an earlier release

import os
from typing import Any

from operator_support import Bucket, ManualCluster, stop_gracefully
from queries_support import SearchClient
from script_support import run_script

LATE_VALUES = {"numbers": 5, "dates": "2026-01-02T03:04:05Z"}
WORDS = [{"value": "pending"}] * 400


def fetch_readings(client: SearchClient, index: str) -> Any:
    """Returns the types of `value`, and the number of documents in which ES|QL reads it as null."""
    fields = client.require_success("GET", f"/{index}/_field_caps?fields=value")["fields"]
    query = {"query": f"FROM {index} | WHERE value IS NULL | STATS COUNT(*)"}
    return list(fields["value"]), client.require_success("POST", "/_query", query)["values"][0][0]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        url = Bucket(cluster.store.port, "cluster").url
        # Each stop commits one segment of each index.
        for number in range(11):
            nodes = cluster.start_cluster(url, binary=os.environ["DUNLIN_OLD_BINARY"])
            client = SearchClient(nodes[1].port)
            for index, value in LATE_VALUES.items():
                if number == 0:
                    client.create_index(index, WORDS)
                else:
                    client.write_documents(index, [{"value": value}], (500 if is_control else 300) + number)
            stop_gracefully(nodes)
        nodes = cluster.start_cluster(url, binary=os.environ["DUNLIN_PREVIOUS_BINARY"])
        client = SearchClient(nodes[1].port)
        for index in LATE_VALUES:
            print(f"{index} in 0.5.0: {fetch_readings(client, index)}")
            client.write_documents(index, WORDS, first_id=1000)
            client.require_success("DELETE", f"/{index}/_doc/200?refresh=true")
            client.require_success("POST", f"/{index}/_forcemerge?only_expunge_deletes=true")
        stop_gracefully(nodes)
        client = SearchClient(cluster.start_cluster(url)[1].port)
        actual = {index: fetch_readings(client, index) for index in LATE_VALUES}
        return dict.fromkeys(LATE_VALUES, (["text"], 0)), actual


run_script(check_behaviour)
