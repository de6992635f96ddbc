"""With the documented settings, elasticsearch-py and opensearch-py do not survive SIGKILL of every indexer.

Trigger: the client is pointed at the indexers, as docs/operations.md recommends, and they restart after 2
s. The 100 retries of docs/clients.md have no pause and are used up at once, so `helpers.bulk` raises, and
the lines that it took from the generator are not stored.

Cause: the settings in docs/clients.md have no backoff. tests/clients/test_shippers.py passes because the
balancer of `dunlin dev` also forwards to searchers, which hold the request.

Needs the packages elasticsearch and opensearch-py. `--control` points the clients at a searcher.
"""

# Expected failure: depends on timing

import logging
import threading
import time
from typing import Any

import elasticsearch.helpers
import opensearchpy.helpers

from clients_support import count_documents, get_api_port
from local_cluster import LocalCluster
from script_support import run_script

RETRY_OPTIONS = {"max_retries": 100, "retry_on_status": (429, 502, 503, 504)}
LINE_COUNT = 100


def compute_results(is_control: bool) -> tuple[Any, Any]:
    logging.disable(logging.CRITICAL)
    stored_counts = {}
    with LocalCluster() as cluster:
        [indexer], port = cluster.list_running_nodes("indexer"), get_api_port(cluster)
        url = f"http://127.0.0.1:{port if is_control else indexer.port}"
        for index, client, helpers in [
            (
                "elasticsearch-py",
                elasticsearch.Elasticsearch(url, request_timeout=30, **RETRY_OPTIONS),
                elasticsearch.helpers,
            ),
            (
                "opensearch-py",
                opensearchpy.OpenSearch(url, timeout=30, **RETRY_OPTIONS),
                opensearchpy.helpers,
            ),
        ]:
            indexer.stop_process()
            restart_timer, start_time = threading.Timer(2, indexer.start_process), time.monotonic()
            restart_timer.start()
            try:
                helpers.bulk(
                    client, ({"_index": index, "message": f"line {number}"} for number in range(LINE_COUNT))
                )
            except (elasticsearch.ConnectionError, opensearchpy.ConnectionError):
                print(f"{index} raised ConnectionError after {time.monotonic() - start_time:.2f} s")
            restart_timer.join()
            cluster.wait_until_ready()
            stored_counts[index] = min(LINE_COUNT, count_documents(port, index))
    return dict.fromkeys(stored_counts, LINE_COUNT), stored_counts


run_script(compute_results)
