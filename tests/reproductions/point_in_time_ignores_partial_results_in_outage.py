"""With `allow_partial_search_results=true`, a point in time answers from the cache in a store outage.

Trigger: the store is unavailable. An ordinary search with that parameter still returns the cached hits.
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
            return len(response.body["hits"]["hits"])

        searches = [("/logs/_search", {}), ("/_search", {"pit": point_in_time})]
        assert [count_hits(*search) for search in searches] == [DOCUMENT_COUNT] * 2
        cluster.set_store_faults({"outage": not is_control})
        time.sleep(5)
        return [DOCUMENT_COUNT] * 2, [count_hits(*search) for search in searches]


run_script(check_behaviour)
