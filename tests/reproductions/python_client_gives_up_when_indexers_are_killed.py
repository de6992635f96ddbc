"""With the manual's code, elasticsearch-py and opensearch-py survive SIGKILL of every indexer.

Trigger: the client is pointed at the indexers, as docs/operations.md recommends, and they restart after 2 s.
`--control` points the clients at a searcher.
"""

import logging
import runpy
import threading
import time
from pathlib import Path
from typing import Any

import elasticsearch
import opensearchpy

from clients_support import count_documents, get_api_port
from local_cluster import LocalCluster
from script_support import run_script

CLIENT_MODULE = runpy.run_path(str(Path(__file__).parents[1] / "clients/run_python_client.py"))
LINE_COUNT = 100


def compute_results(is_control: bool) -> tuple[Any, Any]:
    logging.disable(logging.CRITICAL)
    stored_counts = {}
    with LocalCluster() as cluster:
        [indexer], port = cluster.list_running_nodes("indexer"), get_api_port(cluster)
        url = f"http://127.0.0.1:{port if is_control else indexer.port}"
        for index in ["elasticsearch-py-8", "opensearch-py"]:
            client, _ = CLIENT_MODULE["create_client"](index, url)
            send_lines = CLIENT_MODULE["load_send_function"](index)
            indexer.stop_process()
            restart_timer, start_time = threading.Timer(2, indexer.start_process), time.monotonic()
            restart_timer.start()
            try:
                send_lines(client, index, (f"line {number}" for number in range(LINE_COUNT)))
            except (elasticsearch.ConnectionError, opensearchpy.ConnectionError):
                print(f"{index} raised ConnectionError after {time.monotonic() - start_time:.2f} s")
            restart_timer.join()
            cluster.wait_until_ready()
            stored_counts[index] = min(LINE_COUNT, count_documents(port, index))
    return dict.fromkeys(stored_counts, LINE_COUNT), stored_counts


run_script(compute_results)
