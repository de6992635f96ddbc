"""A wildcard search with `allow_partial_search_results` and a `timeout` of 1 s returns its other indexes in time.

Trigger: one matching index is being deleted, and the catalog's owner cannot connect to the owner of some of its shards.
The control has the same network fault without the deletion. Needs root and nft, in a network namespace that has only
loopback.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from history_support import FaultCluster
from known_support import index_documents, require_success, send_http
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with FaultCluster(indexer_count=3, role_arguments={"coordinator": ["--shards-per-indexer=2"]}) as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        require_success(port, "PUT", "/logs-old", {"settings": {"number_of_shards": 5}})
        index_documents(port, "logs-old", {number: {"message": "old"} for number in range(40)})
        index_documents(port, "logs-new", {1: {"message": "new"}})
        catalog_address = require_success(port, "GET", "/_cat/owners?format=json")[0]["node"]
        indexers = cluster.list_running_nodes("indexer")
        source, target, delayed_target = sorted(
            indexers, key=lambda node: not catalog_address.endswith(f":{node.port}")
        )
        # A running leader would move the catalog within 5 s, which ends the fault.
        cluster.list_running_nodes("coordinator")[0].pause_process()
        # `target` must log the deletion's intent, but not the deletion, which waits for `delayed_target`'s intent.
        table = cluster.cut_links([(source, delayed_target)], "reject with tcp reset")
        with ThreadPoolExecutor(1) as executor:
            deletion = executor.submit(
                send_http, port, "HEAD" if is_control else "DELETE", "/logs-old", timeout=6
            )
            time.sleep(2)
            cluster.cut_links([(source, target)], "reject with tcp reset")
            cluster.restore_links(table)
        if not is_control and deletion.result().status == 200:
            raise RuntimeError("the deletion did not need the blocked connection")
        response = send_http(
            port, "GET", "/logs-*/_search?q=new&timeout=1s&allow_partial_search_results=true"
        )
        duration = response.end_time - response.start_time
        print(f"the search took {duration:.1f} s: {response.body!s:.200}")
        return (200, True), (response.status, duration < 3)


if __name__ == "__main__":
    run_script(check_behaviour)
