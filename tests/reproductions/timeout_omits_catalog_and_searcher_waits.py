"""A search's `timeout` covers its waits for the catalog and for a searcher.

Trigger 1: the indexer that owns the catalog is killed, and the search names a wildcard (or an alias).
Trigger 2: the only searcher is killed, and an indexer receives the search.
With `--control` the first search names the index itself during the same failover, and the searcher is not
killed.
"""

# Cores: exclusive

from typing import Any

from local_cluster import LocalCluster, send_request
from reads_support import describe_response, require_status, run_main, write_documents

MAX_DURATION = 1.3


def measure_search(port: int, expression: str) -> float:
    response = send_request(port, "POST", f"/{expression}/_search?size=0&timeout=300ms", timeout=30)
    print(f"{expression}: {describe_response(response)}")
    return round(response.end_time - response.start_time, 2)


def run_test(is_control: bool) -> tuple[bool, str, Any]:
    with LocalCluster(indexer_count=2) as cluster:
        searcher = cluster.list_running_nodes("searcher")[0]
        write_documents(searcher.port, "logs", 0, 100)
        require_status(send_request(searcher.port, "POST", "/logs,log*/_search"))
        owners = require_status(send_request(searcher.port, "GET", "/_cat/owners?format=json"))
        catalog_port = int(next(row["node"] for row in owners if row["shard"] == "0").split(":")[1])
        next(node for node in cluster.nodes if node.port == catalog_port).stop_process()
        durations = {"catalog failover": measure_search(searcher.port, "logs" if is_control else "log*")}
        cluster.wait_until_ready()
        indexer_port = cluster.list_running_nodes("indexer")[0].port
        require_status(send_request(indexer_port, "POST", "/logs/_search"))
        if not is_control:
            searcher.stop_process()
        durations["searcher killed"] = measure_search(indexer_port, "logs")
        return (
            max(durations.values()) <= MAX_DURATION,
            f"each answer within {MAX_DURATION} s",
            f"seconds: {durations}",
        )


run_main(run_test)
