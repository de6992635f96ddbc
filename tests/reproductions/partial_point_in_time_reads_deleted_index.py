"""A partial search on a point in time returns no document of an index that was deleted over 5 s before.

Trigger: the searcher is paused during the deletion, and the indexer is killed before the searcher resumes.
Control: the indexer keeps running, and the search gets 404.
"""

import signal
import time
from typing import Any

from local_cluster import LocalCluster, send_request
from queries_support import NODE_ARGUMENTS, SearchClient
from reads_support import require_status
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster(role_arguments={"indexer": NODE_ARGUMENTS, "searcher": NODE_ARGUMENTS}) as cluster:
        searcher, indexer = (cluster.list_running_nodes(role)[0] for role in ("searcher", "indexer"))
        client = SearchClient(searcher.port)
        client.create_index("logs", [{"message": "line"}] * 5)
        body = {"pit": {"id": client.require_success("POST", "/logs/_pit?keep_alive=5m")["id"]}}
        assert len(client.require_success("POST", "/_search", body)["hits"]["hits"]) == 5
        searcher.process.send_signal(signal.SIGSTOP)
        require_status(send_request(indexer.port, "DELETE", "/logs"))
        time.sleep(6)
        if not is_control:
            indexer.stop_process()
        searcher.process.send_signal(signal.SIGCONT)
        path = "/_search?allow_partial_search_results=true"
        response = send_request(searcher.port, "POST", path, body, timeout=40)
        assert response.status in (200, 404, 503), response
        return [], response.body["hits"]["hits"] if response.status == 200 else []


run_script(check_behaviour)
