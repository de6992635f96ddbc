"""`_stats` counts every acknowledged document, or is refused or labelled with failed shards.

Trigger: the request goes to an indexer that is cut off from the coordinator and the store. The control cuts no link.
"""

# Expected failure: depends on timing

import time
from concurrent.futures import ThreadPoolExecutor

from history_support import FaultCluster, send_http, send_until_answered
from script_support import run_script

INDEX_NAMES = [f"logs-{number}" for number in range(12)]


def list_outdated_counts(is_control: bool) -> tuple[list[str], list[str]]:
    with FaultCluster(2, 1, 1, "cloud") as cluster, ThreadPoolExecutor(24) as executor:
        port, indexer = (
            cluster.list_running_nodes("searcher")[0].port,
            cluster.list_running_nodes("indexer")[1],
        )

        def write_documents(identifier: str) -> None:
            paths = [f"/{name}/_doc/{identifier}" for name in INDEX_NAMES]
            assert all(
                executor.map(lambda path: send_until_answered(port, "PUT", path, {}).status < 300, paths)
            )

        def read_statistics(expression: str) -> list[str]:
            response = send_http(indexer.port, "GET", f"/{expression}/_stats/docs", timeout=12)
            print(
                expression,
                response.status,
                f"{response.end_time - response.start_time:.1f} s",
                str(response.body)[:150],
            )
            if response.status != 200 or response.body["_shards"]["failed"]:
                return []
            return [
                name
                for name, value in response.body["indices"].items()
                if value["total"]["docs"]["count"] != 2
            ]

        write_documents("old")
        others = cluster.list_running_nodes("coordinator")
        links = [(indexer, node) for node in [*others, cluster.store]] + [(node, indexer) for node in others]
        table = None if is_control else cluster.cut_links(links, "drop")
        write_documents("new")
        time.sleep(1)
        results = executor.map(read_statistics, ["logs-*", *INDEX_NAMES])
        time.sleep(3)
        if table:
            cluster.restore_links(table)
        return [], sorted({name for names in results for name in names})


run_script(list_outdated_counts)
