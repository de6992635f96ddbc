"""When one indexer's uploads fail, requests that need it fail for at most 30 s (docs/guarantees.md, Time to recover).

Trigger: on one of three indexers, PUTs of over 32 KiB hang, and one bulk of 1 MB is written.
Control: every PUT of that indexer hangs.
"""

# Duration: 40 s

import random
import threading
import time
from collections.abc import Callable
from typing import Any

from local_cluster import encode_bulk, send_request
from operator_support import Bucket, ManualCluster, StoreProxy, wait_until_green, write_documents
from script_support import run_reproduction, wait_until

MAX_FAILURE_SECONDS = 30
INDEX_COUNT = 10


def check_recovery(compute_delay: Callable[[int], float]) -> tuple[bool, str]:
    """`compute_delay(byte_count)` returns the delay in seconds of a PUT by the faulty indexer."""
    is_faulty = threading.Event()

    def hold_upload(method: str, _path: str, _headers: Any, body: bytearray) -> None:
        if is_faulty.is_set() and method == "PUT":
            time.sleep(compute_delay(len(body)))

    with ManualCluster() as cluster:
        proxy_port, url = cluster.store.port + 2, Bucket(cluster.store.port).url
        StoreProxy(proxy_port, cluster.store.port, hold_upload)
        cluster.start_node("coordinator", url, arguments=["--shards-per-indexer=2"])
        nodes = [cluster.start_node(role, url) for role in ("searcher", "indexer", "indexer")]
        nodes.append(cluster.start_node("indexer", f"http://127.0.0.1:{proxy_port}/dunlin"))
        wait_until_green(nodes)
        time.sleep(8)
        port, pairs = nodes[0].port, [(f"logs-{number}", "1") for number in range(INDEX_COUNT)]
        assert write_documents(port, pairs) == set(pairs)
        lines = []
        for number in range(1_000):
            lines.append({"index": {"_index": f"logs-{number % INDEX_COUNT}"}})
            lines.append({"text": random.randbytes(500).hex()})
        arguments = (port, "POST", "/_bulk?filter_path=errors", encode_bulk(lines), None, 320)
        is_faulty.set()
        start_time = time.monotonic()
        threading.Thread(target=send_request, args=arguments, daemon=True).start()
        time.sleep(2)
        has_recovered = wait_until(lambda: write_documents(port, pairs, send_request) == set(pairs), 180)
        duration = time.monotonic() - start_time
        health = send_request(port, "GET", "/_cluster/health").body["status"]
        return duration <= MAX_FAILURE_SECONDS, (
            f"expected small writes to fail for at most {MAX_FAILURE_SECONDS} s, actual {duration:.0f} s; "
            f"{has_recovered=}, {health=}"
        )


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    return check_recovery(lambda byte_count: 600 if is_control or byte_count > 32 << 10 else 0)


if __name__ == "__main__":
    run_reproduction(check_behaviour)
