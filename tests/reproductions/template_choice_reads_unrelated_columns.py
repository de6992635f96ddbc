"""A search reads only the columns that it needs (the brief's cold surge).

Trigger: a template for strings precedes one for `labels.*`. A search without a query or hits then fetches label columns.
The control reverses the templates.
"""

import random
import signal
import time

from clients_support import get_api_port
from local_cluster import THREAD_STATE, LocalCluster, read_metrics
from queries_support import SearchClient
from script_support import run_reproduction

TEMPLATES = [
    {"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}},
    {"labels": {"path_match": "labels.*", "mapping": {"type": "keyword"}}},
]
LINE_COUNT, BULK_SIZE, MAX_BYTE_COUNT = 300_000, 20_000, 2_000_000


def create_document(timestamp: int) -> dict[str, object]:
    labels = {
        f"k{key}": random.getrandbits(30) if key % 2 else f"v{random.getrandbits(40):x}" for key in range(20)
    }
    return {"@timestamp": timestamp, "message": "hello", "labels": labels}


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with LocalCluster() as cluster:
        client, start_time = SearchClient(get_api_port(cluster)), int(time.time() * 1000) - 100 * LINE_COUNT
        client.require_success(
            "PUT", "/logs", {"mappings": {"dynamic_templates": TEMPLATES[:: -1 if is_control else 1]}}
        )
        for first_id in range(0, LINE_COUNT, BULK_SIZE):
            documents = [
                create_document(start_time + 100 * (first_id + offset)) for offset in range(BULK_SIZE)
            ]
            client.write_documents("logs", documents, first_id)
        for node in cluster.list_running_nodes("indexer") + cluster.list_running_nodes("searcher"):
            node.stop_process(signal.SIGTERM)
            node.erase_disk()
            node.start_process()
            cluster.wait_until_ready()
            time.sleep(5)
        THREAD_STATE.connections.clear()
        initial_byte_count = read_metrics(client.port)["dunlin_store_read_bytes_total"]
        took = client.require_success("POST", "/logs/_search", {"size": 0})["took"]
        byte_count = read_metrics(client.port)["dunlin_store_read_bytes_total"] - initial_byte_count
    return (
        byte_count < MAX_BYTE_COUNT,
        f"expected under {MAX_BYTE_COUNT} bytes; read {byte_count:.0f} in {took} ms",
    )


run_reproduction(check_behaviour)
