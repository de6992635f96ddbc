"""One tenant sends many large requests at once, to a searcher and to an indexer, and leaves half of the responses unread.

No node may pass its memory limit, the excess must be refused, and another tenant must have no failed request. The searcher
has the budgets of a limit of 2,048 MB, and a small cache in place of a full one. Run it alone: the nodes are pinned to the first
and the last core, and answer 503 if other processes leave them only a tenth of it.
"""

import asyncio
import gzip
import json
import os
import random
import resource
import socket
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest
from http2_frames import (
    ACK,
    DATA,
    END_HEADERS,
    HEADERS,
    PREFACE,
    SETTINGS,
    WINDOW_UPDATE,
    encode_call_headers,
    encode_frame,
    read_frames,
)
from protocol_requests import Entry, encode_otlp_export
from secured_cluster import TIMEOUT_SECONDS, Cluster, Node, format_bulk, wait_until

SEARCHER_CACHE_MB = 64
# A one-core searcher with 2,048 MB has a cache of this much more.
OMITTED_CACHE_MB = 1_187 - SEARCHER_CACHE_MB
LIMITS_MB = {"indexer": 2_048, "searcher": 2_048 - OMITTED_CACHE_MB * 5 // 4}
MAX_PEAKS_MB = {"indexer": 2_048, "searcher": 2_048 - OMITTED_CACHE_MB}
# The admitted requests that take longer are abandoned.
BURST_SECONDS = 1.5
# These cost little CPU time, so all of them must be answered.
CHEAP_REQUESTS = ("get", "async_result")
RANDOM = random.Random(1)
HOSTS = [f"host-{RANDOM.getrandbits(64):x}" for _ in range(60_000)]


@dataclass
class Tenants:
    cluster: Cluster
    nodes: list[Node]
    key: str
    other_key: str
    async_id: str = ""


def store_data(tenants: Tenants) -> None:
    client = tenants.cluster.create_client(tenants.nodes[0], tenants.key)
    client.fetch_json("PUT /acme-large/_doc/1", {"text": RANDOM.randbytes(5_000_000).hex()})
    lines = (format_bulk({"create": {}}, {"text": RANDOM.randbytes(400).hex()}) for _ in range(10_000))
    client.fetch_json("POST /acme-lines/_bulk?refresh", "".join(lines))
    for number in range(70):
        document = {f"{RANDOM.getrandbits(128):x}": 1 for _ in range(2_000)}
        client.fetch_json(f"PUT /acme-wide-{number}/_doc/1", document)
    mapping = {"properties": {host: {"type": "keyword"} for host in HOSTS[:10_000]}}
    client.fetch_json("PUT /acme-mapped", {"mappings": mapping})
    client.fetch_json("PUT /acme-lines/_alias/acme-fleet", {"filter": {"terms": {"host": HOSTS[:20_000]}}})
    client.fetch_json("POST /acme-*/_refresh")
    submission = "POST /acme-lines/_async_search?keep_on_completion&wait_for_completion_timeout=100s"
    tenants.async_id = client.fetch_json(submission, {"size": 10_000})["id"]


@pytest.fixture(scope="module")
def tenants(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Tenants]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(tmp_path_factory.mktemp("cluster"), has_certificate=False) as cluster:
        cluster.start_blob_service()
        cluster.start_nodes("coordinator")
        nodes, cores = [], sorted(os.sched_getaffinity(0))
        for role, core in (("indexer", cores[0]), ("searcher", cores[-1])):
            cluster.variables["DUNLIN_MEMORY_LIMIT_MB"] = str(LIMITS_MB[role])
            if role == "searcher":
                cluster.variables["DUNLIN_MEMORY_CACHE_MB"] = str(SEARCHER_CACHE_MB)
            nodes += cluster.start_nodes(role, launcher=["taskset", "-c", str(core)])
        keys = [cluster.create_key(nodes[0], pattern) for pattern in ("acme-*", "globex-*")]
        cluster.create_client(nodes[0]).fetch_json("PUT /globex-logs/_doc/1?refresh", {"message": "a"})
        tenants = Tenants(cluster, nodes, keys[0], keys[1])
        store_data(tenants)
        yield tenants


@contextmanager
def check_isolation(tenants: Tenants) -> Iterator[None]:
    statuses: Counter[int] = Counter()
    errors: set[tuple[str, bytes]] = set()
    stop_event = threading.Event()

    def send_other_requests() -> None:
        while not stop_event.wait(0.05):
            for node in tenants.nodes:
                client = tenants.cluster.create_client(node, tenants.other_key)
                try:
                    for response in (
                        client.send_request("GET /globex-logs/_search?q=a"),
                        client.send_request("PUT /globex-logs/_doc/1", {"message": "a"}),
                    ):
                        statuses[response.status] += 1
                        if response.status != 200:
                            errors.add((node.role, response.body[:300]))
                except OSError:
                    statuses[0] += 1
                client.connection.close()

    for node in tenants.nodes:
        # This resets the peak.
        Path(f"/proc/{node.process.pid}/clear_refs").write_text("5")
    thread = threading.Thread(target=send_other_requests)
    thread.start()
    try:
        yield
        stop_event.wait(0.2)
    finally:
        stop_event.set()
        thread.join()
    peaks_mb = {node.role: node.read_peak_memory_mb() for node in tenants.nodes}
    print(f"peaks: {peaks_mb}")
    assert all(peak_mb <= MAX_PEAKS_MB[role] for role, peak_mb in peaks_mb.items()), peaks_mb
    assert set(statuses) == {200}, f"{statuses}: {errors}"


def split_address(node: Node) -> tuple[str, int]:
    host, port = node.address.split(":")
    return host, int(port)


async def send_concurrently(nodes: list[Node], request: bytes, timeout: float) -> Counter[int]:
    """Sends `request` once to each of `nodes`. Half of the connections stay open with their response unread."""
    loop = asyncio.get_running_loop()

    async def send_request(connection: socket.socket, node: Node) -> int:
        connection.setblocking(False)
        await loop.sock_connect(connection, split_address(node))
        sending = asyncio.create_task(loop.sock_sendall(connection, request))
        status = int((await loop.sock_recv(connection, 12))[9:])
        sending.cancel()
        await asyncio.gather(sending, return_exceptions=True)
        if RANDOM.random() < 0.5:
            connection.close()
        return status

    with ExitStack() as stack:
        tasks = [
            asyncio.create_task(send_request(stack.enter_context(socket.socket()), node)) for node in nodes
        ]
        await asyncio.wait(tasks, timeout=timeout)
        unanswered_tasks = [task for task in tasks if task.cancel()]
        await asyncio.gather(*unanswered_tasks, return_exceptions=True)
        return Counter(task.result() for task in tasks if task not in unanswered_tasks)


def read_status(node: Node, request: bytes) -> int:
    with socket.create_connection(split_address(node), TIMEOUT_SECONDS) as connection:
        connection.sendall(request)
        return int(connection.makefile("rb").read(12)[9:])


def create_terms_search(value_count: int) -> object:
    return {"query": {"terms": {"host": HOSTS[:value_count]}}}


LINE_BULK = format_bulk({"create": {}}, {"message": "x" * 1_000})
# By name: the request line, and a function that returns its body.
REQUESTS: dict[str, tuple[str, Callable[[], object]]] = {
    "get": ("GET /acme-large/_doc/1", bytes),
    "get_source": ("GET /acme-large/_source/1?pretty", bytes),
    "multi_get": ("POST /acme-large/_mget", lambda: {"ids": ["1"] * 10_000}),
    "search_hits": ("GET /acme-lines/_search?size=10000", bytes),
    "search_large_hit": ("GET /acme-large/_search", bytes),
    "search_terms": ("POST /acme-lines/_search", lambda: create_terms_search(60_000)),
    "search_alias": ("GET /acme-fleet/_search", bytes),
    "search_mapping": ("GET /acme-mapped/_search", bytes),
    "search_parameters": ("GET /acme-lines/_search?" + "q&" * 8_000, bytes),
    "multi_search": ("POST /acme-lines/_msearch", lambda: format_bulk({}, {"size": 10_000}) * 4),
    "scroll": ("GET /acme-lines/_search?size=10000&scroll=1s", bytes),
    "point_in_time": ("POST /acme-wide-*/_pit?keep_alive=1s", bytes),
    "async_search": ("POST /acme-lines/_async_search?size=10000&keep_alive=1s", bytes),
    "async_result": ("GET /_async_search/{async_id}", bytes),
    "count_set": ("GET /acme-wide-*/_count", bytes),
    "esql_count": ("POST /_query", lambda: {"query": "FROM acme-wide-*,-acme-wide-6* | STATS COUNT(*)"}),
    "esql_rows": ("POST /_query", lambda: {"query": "FROM acme-lines | LIMIT 10000"}),
    "field_capabilities": ("GET /acme-wide-*/_field_caps?fields=*", bytes),
    "mappings": ("GET /acme-*/_mapping", bytes),
    "description": ("GET /acme-mapped,acme-lines", bytes),
    "aliases": ("GET /_alias", bytes),
    "statistics": ("GET /_stats", bytes),
    "analysis": ("POST /_analyze", lambda: {"text": " ".join(HOSTS[:5_000])}),
    "mapping_update": ("PUT /acme-lines/_mapping", lambda: {"_meta": {"hosts": HOSTS}}),
    "deletion_by_query": ("POST /acme-lines/_delete_by_query", lambda: create_terms_search(60_000)),
    "update": ("POST /acme-large/_update/1?_source", lambda: {"doc": {}}),
    "bulk": ("POST /acme-bulks/_bulk", lambda: LINE_BULK * 95_000),
    "otlp": (
        "POST /v1/logs?index_prefix=acme-",
        lambda: encode_otlp_export({"service.name": "app"}, [Entry("x" * 1_000)] * 19_000),
    ),
}


@pytest.mark.parametrize("name", REQUESTS)
def test_concurrent_requests_stay_within_the_limit(tenants: Tenants, name: str) -> None:
    request_line, create_body = REQUESTS[name]
    content = create_body()
    text = content if isinstance(content, str | bytes) else json.dumps(content)
    body = text.encode() if isinstance(text, str) else text
    headers = f"Host: localhost\r\nAuthorization: {tenants.key}\r\nContent-Type: application/"
    headers += "x-protobuf\r\n" if name == "otlp" else "json\r\n"
    if len(body) > 4 << 20:
        body, headers = gzip.compress(body, 1), headers + "Content-Encoding: gzip\r\n"
    head = (
        f"{request_line.format(async_id=tenants.async_id)} HTTP/1.1\r\n{headers}Content-Length: {len(body)}"
    )
    request = f"{head}\r\n\r\n".encode() + body
    timeout = TIMEOUT_SECONDS if name in CHEAP_REQUESTS else BURST_SECONDS
    with check_isolation(tenants):
        statuses = asyncio.run(send_concurrently([*tenants.nodes, tenants.nodes[1]] * 200, request, timeout))
    print(f"statuses: {dict(statuses)}")
    assert set(statuses) <= {200, 400, 429}, statuses
    assert statuses.total() == 600 or name not in CHEAP_REQUESTS
    # A 429 promises that waiting helps.
    wait_until(lambda: read_status(tenants.nodes[1], request) != 429, "the request alone is not refused")


def create_calls(key: str, repeated_count: int, body_frame_count: int) -> bytes:
    """64 calls, none of which ends."""
    block = encode_call_headers(repeated_count=repeated_count, authorization=key)
    frames = [encode_frame(HEADERS, END_HEADERS, stream_id, block) for stream_id in range(1, 128, 2)]
    frames += [
        encode_frame(DATA, 0, stream_id, bytes(16_000)) for stream_id in range(1, 128, 2)
    ] * body_frame_count
    # The node's window applies once its settings are acknowledged.
    return PREFACE + encode_frame(SETTINGS, ACK, 0, b"") + b"".join(frames)


LONG_FIELD = b"X-Filler: " + b"x" * 62_000
# By name: the number of connections, and a function of the API key that returns what each sends.
UNFINISHED_REQUESTS: dict[str, tuple[int, Callable[[str], bytes]]] = {
    "http_2_fields": (200, lambda _: create_calls("", 1_900, 0)),
    "http_2_allowed_fields": (1_000, lambda _: create_calls("", 90, 0)),
    "http_2_bodies": (150, lambda key: create_calls(key, 0, 7)),
    "http_2_header_block": (
        6_000,
        lambda _: PREFACE + encode_frame(HEADERS, 0, 1, encode_call_headers(repeated_count=240)),
    ),
    "headers": (9_000, lambda _: b"GET / HTTP/1.1\r\n" + LONG_FIELD),
    "trailers": (
        9_000,
        lambda _: b"GET /_ready HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n" + LONG_FIELD,
    ),
    "parameters": (
        3_000,
        lambda key: (
            f"POST /_search?{'q&' * 8_000} HTTP/1.1\r\nAuthorization: {key}\r\nContent-Length: 9\r\n\r\n".encode()
        ),
    ),
}


@pytest.mark.parametrize("name", UNFINISHED_REQUESTS)
def test_unfinished_requests_stay_within_the_limit(tenants: Tenants, name: str) -> None:
    connection_count, create_content = UNFINISHED_REQUESTS[name]
    content, searcher = create_content(tenants.key), tenants.nodes[1]
    with ExitStack() as stack, check_isolation(tenants):
        for _ in range(min(connection_count, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2)):
            connection = stack.enter_context(
                socket.create_connection(split_address(searcher), TIMEOUT_SECONDS)
            )
            try:
                if content.startswith(PREFACE):
                    connection.sendall(PREFACE)
                    # Earlier data would exceed the connection's initial window.
                    any(kind == WINDOW_UPDATE for kind, _, _ in read_frames(connection))
                connection.sendall(content.removeprefix(PREFACE))
            except ConnectionError:
                pass
        time.sleep(BURST_SECONDS)
