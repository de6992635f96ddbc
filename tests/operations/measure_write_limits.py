"""Measures what expensive writes and mappings cost a node, and the writes of another index beside them.

Usage: DUNLIN_BINARY=target/release/dunlin python3 tests/operations/measure_write_limits.py [SCENARIO...]

Each scenario gets a new cluster with default limits: one indexer on four cores, and one searcher.
"""

import json
import os
import random
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from secured_cluster import Client, Cluster, format_bulk


def write_bulk(client: Client, body: str) -> Counter[int]:
    """Repeats a refused bulk, and counts the statuses of its items."""
    request_line = "POST /logs/_bulk?filter_path=items.*.status"
    for _ in range(30):
        if (response := client.send_request(request_line, body)).status != 429:
            break
        time.sleep(1)
    if response.status != 200:
        print(response.body[:300])
        return Counter([response.status])
    return Counter(result["status"] for item in response.parse_json()["items"] for result in item.values())


def write_documents(
    client: Client, create_document: Callable[[int], object], bulk_count: int, bulk_mib: int
) -> object:
    line_count = max(1, (bulk_mib << 20) // len(format_bulk({"index": {}}, create_document(0))))
    bulks = [
        "".join(format_bulk({"index": {}}, create_document(start + line)) for line in range(line_count))
        for start in range(0, bulk_count * line_count, line_count)
    ]
    statuses = sum((write_bulk(client, bulk) for bulk in bulks), Counter[int]())
    # Commits and merges follow.
    time.sleep(20)
    return statuses, client.send_request("GET /logs/_count?wait_for_writes=true").body[:30]


def create_widgets(number: int) -> object:
    return {"widgets": {f"{number * 10 + index:09x}": {"name": "a", "size": 1} for index in range(10)}}


def update_documents(client: Client, document_count: int, update_count: int, depth: int = 0) -> object:
    def nest_object(value: object) -> object:
        return json.loads('{"a":' * depth + json.dumps(value) + "}" * depth)

    document = nest_object({"text": "word " * (2_000_000 if depth else 200_000)})
    for number in range(document_count):
        write_bulk(client, format_bulk({"index": {"_id": str(number)}}, document))
    updates = (
        format_bulk({"update": {"_id": str(number % document_count)}}, {"doc": nest_object({"n": number})})
        for number in range(update_count)
    )
    return write_bulk(client, "".join(updates))


def create_mappings(client: Client, index_count: int, deletes_indexes: bool) -> object:
    statuses = Counter[int]()
    for number in range(index_count):
        properties = {f"f{number}_{field}": {"type": "keyword"} for field in range(50_000)}
        status = client.send_request(f"PUT /logs-{number}", {"mappings": {"properties": properties}}).status
        statuses[status] += 1
        client.send_request(f"GET /logs-{number}*/_search")
        if deletes_indexes:
            client.send_request(f"DELETE /logs-{number}")
    return statuses


def define_writes(
    create_document: Callable[[int], object], bulk_count: int, bulk_mib: int
) -> Callable[[Client], object]:
    return lambda client: write_documents(client, create_document, bulk_count, bulk_mib)


SCENARIOS: dict[str, Callable[[Client], object]] = {
    "ids-as-keys": define_writes(create_widgets, 3, 30),
    "ids-as-keys-large": define_writes(create_widgets, 3, 89),
    "ids-as-keys-lasting": define_writes(create_widgets, 60, 10),
    "long-paths": define_writes(lambda number: {f"{number:02000}": dict.fromkeys(range(300), 1)}, 1, 3),
    "many-fields": define_writes(lambda _: dict.fromkeys(range(1_000_000), "a"), 1, 15),
    "many-values": define_writes(lambda _: {"a": [f"{value:x}" for value in range(1_600_000)]}, 4, 15),
    "many-numbers": define_writes(lambda _: {"a": [0, 1] * 2_500_000}, 16, 15),
    "many-words": define_writes(lambda _: {"a": " ".join(f"{word:x}" for word in range(2_300_000))}, 8, 15),
    "many-deletes": lambda client: write_bulk(
        client,
        "".join(format_bulk({"delete": {"_id": str(number)}}) for number in range(900_000))
        + format_bulk({"index": {}}, {}),
    ),
    "repeated-updates": partial(update_documents, document_count=1, update_count=50_000),
    "distinct-updates": partial(update_documents, document_count=1_000, update_count=1_000),
    "nested-update": partial(update_documents, document_count=1, update_count=1, depth=100),
    "mappings": partial(create_mappings, index_count=60, deletes_indexes=False),
    "deleted-mappings": partial(create_mappings, index_count=60, deletes_indexes=True),
}


def measure_scenario(name: str, cluster: Cluster) -> None:
    cluster.start_blob_service()
    cores = ",".join(map(str, random.sample(sorted(os.sched_getaffinity(0)), 4)))
    _, indexer = cluster.start_nodes("coordinator", "indexer", launcher=["taskset", "--cpu-list", cores])
    [searcher] = cluster.start_nodes("searcher")
    other_client, other_statuses, max_seconds = Client(searcher.address), Counter[int](), 0.0
    other_client.send_request("PUT /other", {"settings": {"number_of_shards": 8}})
    other_bulk = "".join(format_bulk({"index": {"_id": str(number)}}, {"n": 1}) for number in range(40))
    with ThreadPoolExecutor() as executor:
        result = executor.submit(SCENARIOS[name], Client(searcher.address))
        while not result.done():
            start_time = time.monotonic()
            other_statuses[other_client.send_request("POST /other/_bulk", other_bulk).status] += 1
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            time.sleep(0.1)
    print(
        f"{name}: {result.result()}; indexer {indexer.read_peak_memory_mb()} MB,",
        f"{indexer.read_cpu_seconds():.1f} CPU-seconds; searcher {searcher.read_peak_memory_mb()} MB;",
        f"other index {dict(other_statuses)}, slowest {max_seconds:.2f} s",
    )


def main() -> None:
    for name in sys.argv[1:] or SCENARIOS:
        with (
            tempfile.TemporaryDirectory() as directory,
            Cluster(Path(directory), is_secured=False) as cluster,
        ):
            measure_scenario(name, cluster)


if __name__ == "__main__":
    main()
