"""The scenarios of `measure_limits.py` that write."""

import contextlib
import gzip
import json
import random
import signal
import socket
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from limit_harness import INDEXER_COUNT, OVERLOAD_SECONDS, Harness, Scenario, create_log_line
from secured_cluster import format_bulk

# Covers the builds, the commit and the first merges that follow a write.
COMMIT_SECONDS = 15
# The default `shared_write_bytes_per_second` of a key, on all indexers together.
SUSTAINABLE_BYTES_PER_SECOND = INDEXER_COUNT * (12 << 20)


def search_repeatedly(harness: Harness) -> None:
    """An owner builds the segments of a searched index before it advances the shard, which others share."""
    client = harness.create_client(harness.searchers[0])
    with contextlib.suppress(OSError):
        while True:
            client.send_request("GET /logs/_count")
            time.sleep(1)


def write_bulks(harness: Harness, bulks: Sequence[str]) -> object:
    harness.start_measurement()
    threading.Thread(target=search_repeatedly, args=[harness], daemon=True).start()
    statuses = sum(map(harness.write_bulk, bulks), Counter[int]())
    seconds = time.monotonic() - harness.start_time
    time.sleep(COMMIT_SECONDS)
    return f"{dict(statuses)} in {seconds:.1f} s; count {harness.count_documents('logs*')}"


def create_bulks(create_document: Callable[[int], object], bulk_count: int, bulk_mib: int) -> list[str]:
    line_count = max(1, (bulk_mib << 20) // len(format_bulk({"index": {}}, create_document(0))))
    return [
        "".join(format_bulk({"index": {}}, create_document(start + line)) for line in range(line_count))
        for start in range(0, bulk_count * line_count, line_count)
    ]


def define_writes(create_document: Callable[[int], object], bulk_count: int, bulk_mib: int) -> Scenario:
    return Scenario(lambda harness: write_bulks(harness, create_bulks(create_document, bulk_count, bulk_mib)))


def create_widgets(number: int) -> object:
    return {"widgets": {f"{number * 10 + index:09x}": {"name": "a", "size": 1} for index in range(10)}}


def create_words(_: int) -> object:
    return {"a": " ".join(f"{word:x}" for word in range(2_300_000))}


def replay_wide_lines(harness: Harness) -> object:
    """Kills the owner as soon as it has acknowledged the last bulk, and deletes the index after the replay."""
    bulks = create_bulks(create_widgets, 3, 89)
    harness.start_measurement()
    statuses = sum(map(harness.write_bulk, bulks), Counter[int]())
    address = harness.administrator.fetch_json("GET /_cat/shards/logs?format=json")[0]["node"]
    harness.cluster.stop_nodes([node for node in harness.indexers if node.address == address], signal.SIGKILL)
    time.sleep(2 * COMMIT_SECONDS)
    count = harness.count_documents()
    return f"{dict(statuses)}; count {count}; deletion {harness.reader.send_request('DELETE /logs').status}"


def update_documents(harness: Harness, document_count: int, update_count: int, depth: int = 0) -> object:
    def nest_object(value: object) -> object:
        return json.loads('{"a":' * depth + json.dumps(value) + "}" * depth)

    document = nest_object({"text": "word " * (2_000_000 if depth else 200_000)})
    for start in range(0, document_count, 20):
        numbers = range(start, min(start + 20, document_count))
        harness.write_bulk(
            "".join(format_bulk({"index": {"_id": str(number)}}, document) for number in numbers)
        )
    updates = (
        format_bulk({"update": {"_id": str(number % document_count)}}, {"doc": nest_object({"n": number})})
        for number in range(update_count)
    )
    return write_bulks(harness, ["".join(updates)])


def write_many_ids(harness: Harness, actions: Sequence[str]) -> object:
    """Sends one bulk of 900,000 operations for each of `actions`, all with the same ids."""
    sources = {"index": '{"n":1}\n', "update": '{"doc":{"n":2}}\n', "delete": ""}
    bulks = [
        "".join(f'{{"{action}":{{"_id":"{number}"}}}}\n{sources[action]}' for number in range(900_000))
        for action in actions
    ]
    return write_bulks(harness, bulks)


def write_many_indexes(harness: Harness, index_count: int, field_count: int) -> object:
    document = {f"field_{number}": number for number in range(field_count)}
    actions = ({"index": {"_index": f"logs-{number}"}} for number in range(index_count))
    return write_bulks(harness, ["".join(format_bulk(action, document) for action in actions)] * 3)


def create_mappings(harness: Harness, deletes_indexes: bool) -> object:
    harness.start_measurement()
    statuses = Counter[int]()
    for number in range(40 if deletes_indexes else 200):
        properties = {f"f{number}_{field}": {"type": "keyword"} for field in range(50_000)}
        body = {"mappings": {"properties": properties}}
        statuses[harness.writer.send_request(f"PUT /logs-{number}", body).status] += 1
        harness.reader.send_request(f"GET /logs-{number}*/_search")
        if deletes_indexes:
            harness.writer.send_request(f"DELETE /logs-{number}")
    return dict(statuses)


def send_bulk_once(harness: Harness, body: bytes, encoding: str = "identity") -> int:
    """Uses a new connection to a random indexer. Returns the status, or 0 if the connection broke."""
    client, headers = harness.create_client(random.choice(harness.indexers)), {"Content-Encoding": encoding}
    try:
        return client.send_request("POST /logs/_bulk?filter_path=errors", body, headers).status
    except OSError:
        return 0
    finally:
        client.connection.close()


def send_concurrent_bulks(harness: Harness, create_body: Callable[[], bytes], encoding: str) -> object:
    """64 clients repeat one bulk for 30 s, and ignore refusals."""

    def repeat_bulk(_: int) -> Counter[int]:
        statuses = Counter[int]()
        while time.monotonic() < harness.start_time + 30:
            statuses[send_bulk_once(harness, body, encoding)] += 1
        return statuses

    body = create_body()
    harness.start_measurement()
    with ThreadPoolExecutor(64) as pool:
        statuses = sum(pool.map(repeat_bulk, range(64)), Counter[int]())
    time.sleep(COMMIT_SECONDS)
    return f"{dict(statuses)}; count {harness.count_documents()}"


def send_lasting_bulks(
    harness: Harness, body_factories: Sequence[Callable[[], str]], has_one_key: bool
) -> object:
    """Each factory has a client and an index of its own, and writes for 90 s."""

    def repeat_bulk(number: int) -> Counter[int]:
        index, indexer = f"logs-{number}", harness.indexers[number % INDEXER_COUNT]
        key = harness.authorization if has_one_key else harness.cluster.create_key(indexer, index)
        client, statuses = harness.cluster.create_client(indexer, key), Counter[int]()
        client.fetch_json(f"PUT /{index}")
        while time.monotonic() < harness.start_time + 90:
            statuses[
                client.send_request(
                    f"POST /{index}/_bulk?filter_path=errors", body_factories[number]()
                ).status
            ] += 1
        return statuses

    harness.start_measurement()
    with ThreadPoolExecutor(len(body_factories)) as pool:
        statuses = sum(pool.map(repeat_bulk, range(len(body_factories))), Counter[int]())
    time.sleep(COMMIT_SECONDS)
    return dict(statuses)


def create_deletes() -> str:
    prefix = random.randbytes(8).hex()
    return "".join(f'{{"delete":{{"_id":"{number}-{prefix}"}}}}\n' for number in range(50_000))


def write_with_many_keys(harness: Harness) -> object:
    """Six tenants send wide lines, empty lines and distinct words at once."""
    bodies = [
        create_bulks(create, 1, mib)
        for create, mib in [(create_widgets, 30), (lambda _: {}, 15), (create_words, 45)]
    ]
    return send_lasting_bulks(
        harness, [partial(random.choice, body) for body in bodies] * 2, has_one_key=False
    )


def leave_responses_unread(harness: Harness) -> object:
    """Each response has about 90 MB."""
    [body], statuses = create_bulks(lambda _: {}, 1, 8), Counter[int]()
    clients = [harness.create_client(harness.indexers[0]) for _ in range(30)]
    harness.start_measurement()
    for client in clients:
        client.connection.request("POST", "/logs/_bulk", body, client.headers)
        statuses[int(client.connection.sock.recv(12, socket.MSG_PEEK)[9:])] += 1
    return dict(statuses)


def measure_bulk_overload(harness: Harness) -> object:
    """Open loop, at ten times the rate that a key may write beside another."""
    bodies = ["".join('{"index":{}}\n' + create_log_line() for _ in range(4_000)).encode() for _ in range(50)]
    interval = len(bodies[0]) / SUSTAINABLE_BYTES_PER_SECOND / 10
    harness.start_measurement()
    futures = []
    with ThreadPoolExecutor(1_000) as pool:
        for index in range(int(OVERLOAD_SECONDS / interval)):
            time.sleep(max(0, harness.start_time + index * interval - time.monotonic()))
            futures.append(pool.submit(send_bulk_once, harness, random.choice(bodies)))
    statuses = Counter(future.result() for future in futures)
    goodput = statuses[200] * len(bodies[0]) / (time.monotonic() - harness.start_time)
    share = goodput / SUSTAINABLE_BYTES_PER_SECOND
    return f"goodput {goodput / 2**20:.1f} MiB/s, {share:.0%} of the key's limit; {dict(statuses)}"


WRITE_SCENARIOS = {
    "ids-as-keys": define_writes(create_widgets, 3, 89),
    "ids-as-keys-replay": Scenario(replay_wide_lines, kills_indexer=True),
    "repeated-updates": Scenario(partial(update_documents, document_count=1, update_count=50_000)),
    "mappings": Scenario(partial(create_mappings, deletes_indexes=False)),
    "bulk-overload": Scenario(measure_bulk_overload),
    "deleted-mappings": Scenario(partial(create_mappings, deletes_indexes=True)),
    "distinct-updates": Scenario(partial(update_documents, document_count=1_000, update_count=1_000)),
    "nested-update": Scenario(partial(update_documents, document_count=1, update_count=1, depth=100)),
    "many-deletes": Scenario(partial(write_many_ids, actions=["index", "delete", "delete"])),
    "many-overwrites": Scenario(partial(write_many_ids, actions=["index", "index", "update"])),
    "lasting-deletes": Scenario(
        partial(send_lasting_bulks, body_factories=[create_deletes] * 4, has_one_key=True)
    ),
    "many-keys": Scenario(write_with_many_keys),
    "unread-bulk-responses": Scenario(leave_responses_unread),
    "many-indexes": Scenario(partial(write_many_indexes, index_count=40_000, field_count=1)),
    "many-wide-indexes": Scenario(partial(write_many_indexes, index_count=2_000, field_count=2_000)),
    "empty-documents": define_writes(lambda _: {}, 8, 15),
    "long-paths": define_writes(lambda number: {f"{number:02000}": dict.fromkeys(range(300), 1)}, 3, 30),
    "many-fields": define_writes(lambda number: {str(number): dict.fromkeys(range(250_000), "a")}, 3, 89),
    "many-values": define_writes(lambda _: {"a": [f"{value:x}" for value in range(1_600_000)]}, 3, 89),
    "many-numbers": define_writes(lambda _: {"a": [0, 1] * 2_500_000}, 3, 89),
    "many-words": define_writes(create_words, 3, 89),
    "incompressible-bulks": define_writes(lambda _: {"a": random.randbytes(5_000).hex()}, 4, 99),
    "compressed-bulks": Scenario(
        partial(
            send_concurrent_bulks,
            create_body=lambda: gzip.compress(format_bulk({"index": {}}, {"a": "a" * 80}).encode() * 950_000),
            encoding="gzip",
        )
    ),
}
