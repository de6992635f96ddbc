"""Measures the CPU time that searchers use after a search has timed out, been cancelled or lost its client.

Usage: DUNLIN_BINARY=target/release/dunlin python3 tests/operations/measure_cancellation.py [SEARCH...]

Each search is ended at nine evenly spaced points of its duration, by the three causes in turn. The target is 100 ms.
"""

import argparse
import json
import random
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from measure_isolation import create_bulk
from secured_cluster import Cluster, Node

CAUSES = ["timeout", "cancellation", "disconnection"]


def create_disjunction(count: int, create_clause: Callable[[int], object]) -> dict[str, object]:
    return {"query": {"bool": {"should": [create_clause(number) for number in range(count)]}}}


def create_aggregation(kind: str, **options: object) -> dict[str, object]:
    return {"size": 0, "aggs": {"result": {kind: options}}}


USER_PERCENTILES = {
    "terms": {"field": "user", "size": 50_000},
    "aggs": {"p": {"percentiles": {"field": "took"}}},
}
SEARCHES = {
    "wildcards": create_disjunction(
        4, lambda number: {"wildcard": {"message.keyword": f"*r?q*a*{number}?b*"}}
    ),
    "patterns": create_disjunction(40, lambda number: {"regexp": {"message": f".*{number}f.*a.{{9}}"}}),
    "phrases": create_disjunction(300, lambda number: {"match_phrase": {"message": f"u{number} completed"}}),
    "fuzzy-terms": create_disjunction(8, lambda number: {"fuzzy": {"message": f"abcdef01234{number}"}}),
    "distinct-terms": create_aggregation("terms", field="message.keyword"),
    "multi-terms": create_aggregation("multi_terms", terms=[{"field": "user"}, {"field": "took"}]),
    "cardinality": create_aggregation("cardinality", field="message.keyword"),
    "many-buckets": {"size": 0, "aggs": {"users": USER_PERCENTILES}},
    "collapse": {"size": 10_000, "sort": "message.keyword", "collapse": {"field": "user"}},
    "source-patterns": {"size": 2_000, "_source": [f"*x{number}*" for number in range(4_000)]},
}


def format_search(name: str) -> str:
    """A random filter keeps the result cache from answering."""
    search, user_filter = SEARCHES[name], {"range": {"user": {"gte": random.uniform(0, 500)}}}
    query = {"bool": {"must": search.get("query", {"match_all": {}}), "filter": user_filter}}
    return json.dumps(search | {"query": query, "track_total_hits": True})


def measure_remaining_cpu_ms(
    cluster: Cluster, searchers: list[Node], body: str, cause: str, delay: float
) -> int:
    def read_cpu_ms() -> int:
        return round(1e3 * sum(searcher.read_cpu_seconds() for searcher in searchers))

    client, administrator = (cluster.create_client(searchers[0]) for _ in range(2))
    parameters = f"?timeout={delay * 1e3:.0f}ms" if cause == "timeout" else ""
    client.connection.request("POST", f"/logs/_search{parameters}", body, client.headers)
    time.sleep(delay)
    initial_ms = final_ms = read_cpu_ms()
    if cause == "disconnection":
        client.connection.close()
    elif cause == "cancellation":
        nodes = administrator.fetch_json("GET /_tasks")["nodes"].values()
        if not (task_ids := [task_id for node in nodes for task_id in node["tasks"]]):
            # A search whose response is being written is no longer a task.
            client.connection.close()
        for task_id in task_ids:
            administrator.send_request(f"POST /_tasks/{task_id}/_cancel")
    while True:
        time.sleep(0.4)
        previous_ms, final_ms = final_ms, read_cpu_ms()
        if final_ms - previous_ms <= 20:
            return final_ms - initial_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("searches", nargs="*", default=list(SEARCHES))
    parser.add_argument("--searcher-cores", nargs="+", default=["0", "1"])
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), has_certificate=False) as cluster,
    ):
        cluster.start_blob_service()
        _, indexer = cluster.start_nodes("coordinator", "indexer")
        launchers = [["taskset", "--cpu-list", core] for core in arguments.searcher_cores]
        searchers = [cluster.start_nodes("searcher", launcher=launcher)[0] for launcher in launchers]
        for _ in range(20):
            cluster.create_client(indexer).fetch_json(
                "POST /logs/_bulk?filter_path=errors", create_bulk(100_000)
            )
        # Merges make the segments large.
        time.sleep(20)
        print("| Search | Status | Whole search, ms | CPU ms after its end, at each point |")
        for name in arguments.searches:
            for _ in range(2):
                client, start_time = cluster.create_client(searchers[0]), time.monotonic()
                status = client.send_request("POST /logs/_search?timeout=2s", format_search(name)).status
            duration = time.monotonic() - start_time
            cpu_ms = [
                measure_remaining_cpu_ms(
                    cluster, searchers, format_search(name), cause, duration * tenth / 10
                )
                for tenth, cause in enumerate(CAUSES * 3, 1)
            ]
            print(f"| {name} | {status} | {duration * 1e3:.0f} | {cpu_ms} |", flush=True)


if __name__ == "__main__":
    main()
