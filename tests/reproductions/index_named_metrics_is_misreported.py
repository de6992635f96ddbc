"""Client libraries can check and describe an index named `metrics`, and scrapers still get the node's metrics.

Control: the index is named `logs`.
"""

from typing import Any

import elasticsearch
import opensearchpy

from known_support import KnownCluster, send_http
from script_support import run_script

SCRAPER_ACCEPT_HEADERS = [
    None,
    "*/*",
    "application/openmetrics-text;version=1.0.0,text/plain;q=0.5,*/*;q=0.1",
]


def check_behaviour(is_control: bool) -> tuple[object, object]:
    index, results = "logs" if is_control else "metrics", []
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        url = f"http://127.0.0.1:{port}"
        clients: list[Any] = [elasticsearch.Elasticsearch(url), opensearchpy.OpenSearch(url)]
        for client in clients:
            if client.indices.exists(index=index):
                return "no index before its creation", "the index exists"
            client.indices.create(index=index)
            results.append((bool(client.indices.exists(index=index)), list(client.indices.get(index=index))))
            bodies = [
                send_http(port, "GET", "/metrics", None, {"Accept": value}).body
                for value in SCRAPER_ACCEPT_HEADERS
            ]
            if not all("# TYPE dunlin_" in body for body in bodies):
                return "the node's metrics", bodies
            client.indices.delete(index=index)
    return [(True, [index])] * len(clients), results


if __name__ == "__main__":
    run_script(check_behaviour)
