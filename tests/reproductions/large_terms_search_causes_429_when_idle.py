"""On an idle cluster, a large `terms` aggregation and the searches after it succeed.

Trigger: about 100,000 distinct values per shard, over the last 15 minutes of an index with several shards,
on a cluster with more than two searchers.
With `--control` the searches have no time range, so they do not run shard by shard.
"""

import random
from typing import Any

from local_cluster import LocalCluster, send_request, send_with_retries
from reads_support import require_status, run_main

DOCUMENT_COUNT = 400_000
BULK_SIZE = 20_000


def run_test(is_control: bool) -> tuple[bool, str, Any]:
    query = {"match_all": {}} if is_control else {"range": {"@timestamp": {"gte": "now-15m"}}}
    with LocalCluster(searcher_count=8) as cluster:
        ports = [node.port for node in cluster.list_running_nodes("searcher")]
        indexer_port = cluster.list_running_nodes("indexer")[0].port
        require_status(send_request(indexer_port, "PUT", "/logs", {"settings": {"number_of_shards": 4}}))
        for first_number in range(0, DOCUMENT_COUNT, BULK_SIZE):
            lines = (
                f'{{"index":{{"_id":"{number}"}}}}\n'
                f'{{"level":"level{number % 3}","url":"/api/v1/orders/{random.getrandbits(128):032x}/items"}}\n'
                for number in range(first_number, first_number + BULK_SIZE)
            )
            path = "/logs/_bulk?filter_path=errors&refresh=true"
            require_status(send_with_retries(indexer_port, "POST", path, "".join(lines).encode()))
        reasons = set()

        def search_terms(port: int, field: str) -> int:
            body = {"size": 0, "query": query, "aggs": {"top": {"terms": {"field": field}}}}
            response = send_request(port, "POST", "/logs/_search", body, timeout=60)
            if response.status == 429:
                reasons.add(response.body["error"]["reason"])
            return response.status

        statuses = {"3 terms, before": [search_terms(port, "level.keyword") for port in ports]}
        for round_number, port in enumerate(ports[:2]):
            statuses[f"400,000 terms, round {round_number}"] = [search_terms(port, "url.keyword")]
            statuses[f"3 terms, round {round_number}"] = [
                search_terms(port, "level.keyword") for port in ports
            ]
        is_correct = all(status == 200 for group in statuses.values() for status in group)
        return is_correct, "status 200 for each of these sequential searches", f"{statuses} {reasons}"


run_main(run_test)
