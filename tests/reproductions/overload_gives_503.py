"""Under overload a bulk is applied, or gets a 429 that wrote nothing.

Trigger: the store's upload bandwidth falls to 300 KB/s while 12 clients send bulks of 500 KB. With `--deletes`, the
tombstones on one of two indexers fill their memory, and bulks have lines and deletes for both. With `--large`, one indexer
cannot commit, and bulks have 20 MB for it and a line for the other. Each control leaves out that limit.
"""

# Variants: --deletes --large
# Duration: 60 s

import itertools
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, count_documents, index_documents, require_success, send_http
from local_cluster import encode_bulk
from script_support import run_script

CLIENT_COUNT = 12


def send_bulk(port: int, other_lines: bytes) -> int:
    """Sends one line to the index `markers`, followed by `other_lines`. Returns the status."""
    body = encode_bulk([{"index": {"_index": "markers"}}, {}]) + other_lines
    response = send_http(port, "POST", "/_bulk?filter_path=errors", body, timeout=120)
    print(f"{response.status} after {response.end_time - response.start_time:.1f} s: {response.body!s:.200}")
    return response.status


def encode_lines(index: str, line_count: int) -> bytes:
    action = {"index": {"_index": index}}
    return encode_bulk(
        line for _ in range(line_count) for line in (action, {"text": random.randbytes(5_000).hex()})
    )


def overload_store(cluster: KnownCluster, port: int, is_control: bool) -> list[int]:
    def send_bulks(_: int) -> list[int]:
        return [send_bulk(port, encode_lines("logs", 50)) for _ in range(2)]

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        statuses = list(executor.map(send_bulks, range(CLIENT_COUNT)))
        cluster.set_store_faults({"upload_bytes_per_second": 0 if is_control else 300_000})
        return list(itertools.chain(*statuses, *executor.map(send_bulks, range(CLIENT_COUNT))))


def create_index_on_other_indexer(port: int) -> str:
    def get_owner(index: str) -> str:
        return require_success(port, "GET", f"/_cat/shards/{index}?format=json")[0]["node"]

    for number in range(100):
        index_documents(port, f"logs-{number}", {"first": {}})
        if get_owner(f"logs-{number}") != get_owner("markers"):
            return f"logs-{number}"
        time.sleep(0.2)
    raise RuntimeError("all indexes have one owner")


def overload_tombstones(_: KnownCluster, port: int, is_control: bool) -> list[int]:
    index, statuses, ids = create_index_on_other_indexer(port), [], itertools.count()
    while len(statuses) < (2 if is_control else 100) and set(statuses) <= {200}:
        deletes = ({"delete": {"_index": index, "_id": f"{next(ids):0500}"}} for _ in range(10_000))
        statuses.append(send_bulk(port, encode_bulk(deletes)))
    return statuses


def overload_commits(cluster: KnownCluster, port: int, is_control: bool) -> list[int]:
    lines, statuses = encode_lines(create_index_on_other_indexer(port), 2_000), []
    cluster.set_store_faults({"slow_prefixes": {} if is_control else {f"data-{n}": 20_000 for n in range(8)}})
    while len(statuses) < (2 if is_control else 30) and set(statuses) <= {200}:
        statuses.append(send_bulk(port, lines))
    return statuses


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    overload = (
        overload_tombstones
        if "--deletes" in sys.argv
        else overload_commits
        if "--large" in sys.argv
        else overload_store
    )
    with KnownCluster(indexer_count=2, role_arguments={"indexer": ["--memory-limit-mb=1024"]}) as cluster:
        port = cluster.get_node("searcher").port
        statuses = Counter([send_bulk(port, b""), *overload(cluster, port, is_control)])
        cluster.set_store_faults({"upload_bytes_per_second": 0, "slow_prefixes": {}})
        expected = {"other_statuses": set(), "stored_count": statuses[200]}
        return expected, {
            "other_statuses": set(statuses) - {200, 429},
            "stored_count": count_documents(port, "markers"),
        }


if __name__ == "__main__":
    run_script(check_behaviour)
