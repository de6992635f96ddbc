"""A scroll does not expire while its client always has a request in progress.

Trigger: the only indexer is paused for 12 s during a scroll with a keep-alive of 5 s. The client retries each 503 at once.
Control: no pause.
"""

# Duration: 40 s

import signal
import threading
import time
from typing import Any

from local_cluster import LocalCluster
from queries_support import NODE_ARGUMENTS, SearchClient
from script_support import run_script

DOCUMENT_COUNT, PAUSE_PAGE_NUMBER, PAUSE_SECONDS = 20, 15, 12


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster(role_arguments={"indexer": NODE_ARGUMENTS, "searcher": NODE_ARGUMENTS}) as cluster:
        client = SearchClient(cluster.list_running_nodes("searcher")[0].port)
        indexer_process = cluster.list_running_nodes("indexer")[0].process
        client.create_index("logs", [{"message": "line"}] * DOCUMENT_COUNT)
        page, hit_count = client.require_success("POST", "/logs/_search?scroll=5s", {"size": 1}), 0
        while page["hits"]["hits"]:
            hit_count += 1
            if hit_count == PAUSE_PAGE_NUMBER and not is_control:
                indexer_process.send_signal(signal.SIGSTOP)
                threading.Timer(PAUSE_SECONDS, indexer_process.send_signal, [signal.SIGCONT]).start()
            time.sleep(1)
            response = client.send_request(
                "POST", "/_search/scroll", {"scroll": "5s", "scroll_id": page["_scroll_id"]}
            )
            if response.status != 200:
                return (
                    DOCUMENT_COUNT,
                    f"{response.status} after {hit_count} hits: {response.body['error']['reason']}",
                )
            page = response.body
    return DOCUMENT_COUNT, hit_count


run_script(check_behaviour)
