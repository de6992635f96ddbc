"""With `allow_partial_search_results=true`, a search on a point in time is answered in a store outage.

Trigger: the store is unavailable. Like an ordinary search, it has no hit, since its index may have been deleted.
Control: no outage.
"""

import time
from typing import Any

from local_cluster import LocalCluster, send_request
from queries_support import NODE_ARGUMENTS, SearchClient
from script_support import run_script

DOCUMENT_COUNT = 5


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster(role_arguments={"indexer": NODE_ARGUMENTS, "searcher": NODE_ARGUMENTS}) as cluster:
        client = SearchClient(cluster.list_running_nodes("searcher")[0].port)
        client.create_index("logs", [{"message": "line"}] * DOCUMENT_COUNT)
        point_in_time = {"id": client.require_success("POST", "/logs/_pit?keep_alive=5m")["id"]}

        def count_hits(path: str, body: Any) -> Any:
            response = send_request(
                client.port, "POST", f"{path}?allow_partial_search_results=true", body, timeout=40
            )
            if response.status != 200:
                return f"{response.status} {response.body['error']['reason']}"
            hit_count = len(response.body["hits"]["hits"])
            is_labelled = response.body["_shards"]["failed"] > 0
            return hit_count if is_labelled == (hit_count < DOCUMENT_COUNT) else response.body["_shards"]

        searches = [("/logs/_search", {}), ("/_search", {"pit": point_in_time})]
        assert [count_hits(*search) for search in searches] == [DOCUMENT_COUNT] * 2
        cluster.set_store_faults({"outage": not is_control})
        time.sleep(5)
        expected_counts = [DOCUMENT_COUNT if is_control else 0] * 2
        return expected_counts, [count_hits(*search) for search in searches]


run_script(check_behaviour)
