"""A node that has lost one of two stores loses its work, so requests to the healthy nodes succeed.

Trigger: a proxy answers 502 to the requests of one of three searchers for the store that does not hold `meta/`. No node
has cached anything, so each search needs the stores.
With `--indexer`, one of three indexers loses the store of the heads instead, and a point in time needs its commits.
With `--outage`, every node loses the other store, and every searcher must stay ready and every shard in place.
Control: the proxy refuses nothing.
"""

# Duration: 40 s
# Variants: --indexer --outage

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import encode_bulk, send_request, send_with_retries
from operator_support import Bucket, ManualCluster, StoreProxy, stop_gracefully, wait_until_green
from script_support import run_script, wait_until

INDEX_NAMES = [f"logs-{number}" for number in range(24)]
TIMEOUT_SECONDS, OUTAGE_SECONDS = 45, 24
# With two URLs, `meta/` is in the store with this index.
RECORD_STORE_INDEX = 1


def write_lines(port: int) -> None:
    """Writes 8 lines to each index. They are a day old, since an owner serves the chunks of recent lines itself."""
    document = {"@timestamp": int((time.time() - 86_400) * 1_000), "message": "line"}
    lines = [line for name in 8 * INDEX_NAMES for line in ({"index": {"_index": name}}, document)]
    assert not send_with_retries(port, "POST", "/_bulk", encode_bulk(lines)).body["errors"]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    is_faulty, role = threading.Event(), "indexer" if "--indexer" in sys.argv else "searcher"
    with ManualCluster() as cluster, ThreadPoolExecutor(len(INDEX_NAMES)) as pool:
        proxy_port = cluster.store.port + 1
        StoreProxy(proxy_port, cluster.store.port, lambda *_: (502, b"") if is_faulty.is_set() else None)
        urls = [Bucket(cluster.store.port, f"store-{index}").url for index in range(2)]
        faulty_urls = urls if "--outage" in sys.argv else urls.copy()
        faulty_index = RECORD_STORE_INDEX if role == "indexer" else 1 - RECORD_STORE_INDEX
        faulty_urls[faulty_index] = Bucket(proxy_port, f"store-{faulty_index}").url
        leader, searcher, indexer = cluster.start_cluster(",".join(urls))
        for name in INDEX_NAMES:
            # Each shard of an index with several shards is a unit of its own.
            send_with_retries(indexer.port, "PUT", f"/{name}", {"settings": {"number_of_shards": 2}})
        write_lines(indexer.port)
        stop_gracefully([indexer])
        faulty_node = cluster.start_node(role, ",".join(faulty_urls))
        if role == "indexer":
            wait_until_green([faulty_node])
        nodes = [cluster.start_node(role, ",".join(urls)) for role in ("indexer", "indexer", "searcher")]
        wait_until_green([faulty_node, *nodes])
        time.sleep(2)
        if not is_control:
            is_faulty.set()

        if "--outage" in sys.argv:
            time.sleep(OUTAGE_SECONDS)
            return {"isolation_count": 0}, {"isolation_count": leader.read_log().count("cause=Some(Store)")}
        if role == "indexer":
            write_lines(searcher.port)
            is_opened = wait_until(
                lambda: send_request(searcher.port, "POST", "/logs-*/_pit?keep_alive=1m").status == 200,
                TIMEOUT_SECONDS,
            )
            return {"is_opened": True, "is_isolated": not is_control}, {
                "is_opened": is_opened,
                "is_isolated": "cause=Some(Store)" in leader.read_log(),
            }

        def is_searchable(name: str) -> bool:
            response = send_request(searcher.port, "GET", f"/{name}/_search", timeout=20.0)
            return response.status == 200 and len(response.body["hits"]["hits"]) == 8

        def get_readiness() -> int:
            return send_request(faulty_node.port, "GET", "/_ready").status

        has_recovered = wait_until(lambda: all(list(pool.map(is_searchable, INDEX_NAMES))), TIMEOUT_SECONDS)
        expected = {"has_recovered": True, "readiness": 200 if is_control else 503}
        wait_until(lambda: get_readiness() == expected["readiness"], TIMEOUT_SECONDS)
        return expected, {"has_recovered": has_recovered, "readiness": get_readiness()}


if __name__ == "__main__":
    run_script(check_behaviour)
