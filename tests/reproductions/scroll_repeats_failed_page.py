"""A scroll whose page gets 503 returns that page to a repeated request.

Trigger: the data prefixes stall while no cache has the third page's document. The sort values are so long that the
holders keep the position. The control has no stall.
"""

import random
import signal
from typing import Any

from local_cluster import LocalCluster
from queries_support import SearchClient
from script_support import run_script

SEARCH = {
    "size": 1,
    "sort": [{"@timestamp": "desc"}, "padding"],
    "fields": ["code"],
    "query": {"exists": {"field": "padding"}},
    "timeout": "3s",
}


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        client = SearchClient(cluster.list_running_nodes("searcher")[0].port)
        for code in range(1, 5):
            documents = [{"@timestamp": f"2026-01-0{9 - code}", "code": code, "padding": "x" * 4_000}]
            documents += [
                {"@timestamp": f"2026-01-0{9 - code}", "message": random.Random(number).randbytes(200).hex()}
                for number in range(10_000)
            ]
            client.create_index(f"logs-{code}", documents, {"padding": {"type": "keyword"}})
        # Empties the owner's caches, so that the segments come from the store.
        client.require_success("POST", "/logs-*/_pit?keep_alive=1s")
        indexer = cluster.list_running_nodes("indexer")[0]
        indexer.stop_process(signal.SIGTERM)
        indexer.erase_disk()
        indexer.start_process()
        cluster.wait_until_ready()

        page = client.require_success("POST", "/logs-*/_search?scroll=5m", SEARCH)
        codes, status = [], None
        while page["hits"]["hits"]:
            codes += page["hits"]["hits"][0]["fields"]["code"]
            request = {"scroll_id": page["_scroll_id"], "scroll": "5m"}
            if len(codes) == 2:
                prefixes = {} if is_control else {f"data-{number}": 6_000 for number in range(8)}
                cluster.set_store_faults({"slow_prefixes": prefixes})
                status = client.send_once("POST", "/_search/scroll", request).status
                cluster.set_store_faults({"slow_prefixes": {}})
            page = client.require_success("POST", "/_search/scroll", request)
    return ([1, 2, 3, 4], 200 if is_control else 503), (codes, status)


run_script(compute_results)
