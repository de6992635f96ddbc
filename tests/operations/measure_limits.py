"""Measures what single expensive requests and lasting overloads cost a node.

Usage: DUNLIN_BINARY=target/release/dunlin python3 tests/operations/measure_limits.py [SCENARIO...]

Each scenario gets a new cluster with default limits: one indexer, and one searcher on one core.
"""

import argparse
import asyncio
import json
import os
import random
import socket
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from measure_isolation import create_bulk, create_pattern_search, create_search
from secured_cluster import Client, Cluster, Node, format_bulk

CLIENT_TIMEOUT_SECONDS = 10
MAX_CONNECTION_COUNT = 4_000
OVERLOAD_SECONDS = int(os.environ.get("OVERLOAD_SECONDS", "300"))


@dataclass
class Nodes:
    indexer: Node
    searcher: Node

    def write_bulk(self, body: str) -> None:
        client, request_line = Client(self.indexer.address), "POST /logs/_bulk?filter_path=errors&refresh"
        while (response := client.send_request(request_line, body)).status == 429:
            time.sleep(0.5)
        assert not response.parse_json()["errors"]

    def write_lines(self, line_count: int) -> None:
        for _ in range(line_count // 100_000):
            self.write_bulk(create_bulk(100_000))

    def measure_request(self, request_line: str, body: object = b"") -> None:
        for node in (self.indexer, self.searcher):
            Path(f"/proc/{node.process.pid}/clear_refs").write_text("5")
        initial_mb = [node.read_peak_memory_mb() for node in (self.indexer, self.searcher)]
        start_time = time.monotonic()
        response = Client(self.searcher.address).send_request(request_line, body)
        print(
            f"{request_line}: {response.status}, {len(response.body)} bytes, {time.monotonic() - start_time:.2f} s;",
            f"indexer {initial_mb[0]} -> {self.indexer.read_peak_memory_mb()} MB,",
            f"searcher {initial_mb[1]} -> {self.searcher.read_peak_memory_mb()} MB",
            json.loads(response.body)["error"]["reason"] if response.status != 200 else "",
        )

    def measure_remaining_cpu(self) -> None:
        initial_seconds = self.searcher.read_cpu_seconds()
        time.sleep(5)
        print(f"CPU in the next 5 s: {self.searcher.read_cpu_seconds() - initial_seconds:.2f} s")

    def send_unread_search(self, body: object) -> socket.socket:
        host, port = self.searcher.address.split(":")
        connection = socket.create_connection((host, int(port)))
        connection.sendall(format_search(body))
        return connection


def format_search(body: object) -> bytes:
    text = json.dumps(body)
    return f"POST /logs/_search HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode()


def measure_large_documents(nodes: Nodes, is_compressible: bool) -> None:
    document_count = 3_000 if is_compressible else 1_000
    for start in range(0, document_count, 20):
        lines: list[object] = []
        for number in range(start, start + 20):
            text = "word " * 200_000 if is_compressible else random.randbytes(500_000).hex()
            lines += [{"index": {"_id": str(number)}}, {"n": number, "text": text}]
        nodes.write_bulk(format_bulk(*lines))
    for parameters in ("_source=false", "_source=n", "_source=true"):
        nodes.measure_request(f"POST /logs/_search?size=10000&{parameters}")
        nodes.measure_request(
            f"POST /logs/_mget?{parameters}", {"ids": list(map(str, range(document_count)))}
        )


def measure_field_caps(nodes: Nodes) -> None:
    for start in range(0, 3_000, 100):
        actions = {number: {"index": {"_index": f"service-{number}"}} for number in range(start, start + 100)}
        nodes.write_bulk(
            "".join(
                format_bulk(action, {f"f{number}_{field}": 1 for field in range(7)})
                for number, action in actions.items()
            )
        )
    nodes.measure_request("GET /service-*/_field_caps?fields=*")
    nodes.measure_request("GET /service-*/_field_caps?fields=*&include_unmapped=true")
    for start in range(0, 600_000, 20_000):
        documents = ({"n": 1, "widgets": {f"w{key}": {"name": "a"}}} for key in range(start, start + 20_000))
        nodes.write_bulk("".join(format_bulk({"index": {}}, document) for document in documents))
    nodes.measure_request("GET /logs/_field_caps?fields=*")


def measure_unread_responses(nodes: Nodes) -> None:
    nodes.write_bulk(format_bulk({"index": {}}, {"text": "word " * 400}) * 10_000)
    connections = []
    for _ in range(150):
        connections.append(nodes.send_unread_search({"size": 10_000}))
        connections[-1].recv(12, socket.MSG_PEEK)
    print(Counter(connection.recv(12)[9:] for connection in connections))
    nodes.measure_request("POST /logs/_search?size=10")
    for connection in connections:
        connection.close()
    nodes.measure_request("POST /logs/_search?size=10000")


def measure_timeout(nodes: Nodes) -> None:
    nodes.write_lines(1_000_000)
    patterns = [
        {"regexp": {"message.keyword": f".*[a-f].{{{14 + number % 20}}}[0-9].{{{number // 20}}}"}}
        for number in range(300)
    ]
    body = {"query": {"bool": {"should": patterns}}, "track_total_hits": True}
    # Merges make the segments large.
    time.sleep(20)
    nodes.measure_request("POST /logs/_search", create_pattern_search(1))
    nodes.measure_request("POST /logs/_search?timeout=1s", body)
    nodes.measure_remaining_cpu()
    with nodes.send_unread_search(body):
        time.sleep(2)
    nodes.measure_remaining_cpu()


async def send_open_loop(
    node: Node, create_body: Callable[[], object], rate: float
) -> list[tuple[int, float]]:
    """Returns the status and the latency of each search. Status 0 is a timeout, and -1 a lack of connections."""
    host, port = node.address.split(":")
    idle_connections: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
    outcomes: list[tuple[int, float]] = []
    tasks: set[asyncio.Task[None]] = set()

    async def send_search() -> None:
        send_time = time.monotonic()
        reader, writer = (
            idle_connections.pop() if idle_connections else await asyncio.open_connection(host, port)
        )
        try:
            async with asyncio.timeout(CLIENT_TIMEOUT_SECONDS):
                writer.write(format_search(create_body()))
                head = await reader.readuntil(b"\r\n\r\n")
                await reader.readexactly(int(head.split(b"content-length: ")[1].split()[0]))
            if b"connection: close" in head:
                writer.close()
            else:
                idle_connections.append((reader, writer))
            outcomes.append((int(head[9:12]), time.monotonic() - send_time))
        except TimeoutError:
            writer.close()
            outcomes.append((0, CLIENT_TIMEOUT_SECONDS))

    start_time = time.monotonic()
    for index in range(int(rate * OVERLOAD_SECONDS)):
        if (delay := start_time + index / rate - time.monotonic()) > 0 or index % 64 == 0:
            await asyncio.sleep(delay)
        if len(tasks) >= MAX_CONNECTION_COUNT:
            outcomes.append((-1, 0))
            continue
        tasks.add(task := asyncio.create_task(send_search()))
        task.add_done_callback(tasks.remove)
    await asyncio.gather(*tasks)
    return outcomes


def measure_overload(nodes: Nodes, line_count: int, create_body: Callable[[], object]) -> None:
    """Goodput is per CPU-second of the searcher, so that other processes on its core do not distort it."""
    nodes.write_lines(line_count)
    client = Client(nodes.searcher.address)
    # The first period lets merges finish and warms the cache.
    for seconds in (20, 10):
        start_time, start_cpu_seconds, search_count = time.monotonic(), nodes.searcher.read_cpu_seconds(), 0
        while time.monotonic() < start_time + seconds:
            search_count += client.send_request("POST /logs/_search", create_body()).status == 200
    peak_rate = search_count / (nodes.searcher.read_cpu_seconds() - start_cpu_seconds)
    print(f"one client: {peak_rate:.2f} searches per CPU-second")
    for factor in (2, 10):
        start_time, start_cpu_seconds = time.monotonic(), nodes.searcher.read_cpu_seconds()
        outcomes = asyncio.run(send_open_loop(nodes.searcher, create_body, peak_rate * factor))
        cpu_seconds = nodes.searcher.read_cpu_seconds() - start_cpu_seconds
        counts = Counter(status for status, _ in outcomes)
        medians = {
            status: round(sorted(latency for other, latency in outcomes if other == status)[count // 2], 2)
            for status, count in counts.items()
        }
        print(
            f"{factor} times: goodput {counts[200] / cpu_seconds:.2f}, {dict(counts)},",
            f"median seconds {medians}, {cpu_seconds:.0f} CPU-seconds in {time.monotonic() - start_time:.0f} s",
        )


def create_slow_search() -> object:
    pattern = f"*request*user*{random.randrange(100)}*{random.randrange(100)}*"
    return {"query": {"wildcard": {"message.keyword": pattern}}, "track_total_hits": True}


SCENARIOS: dict[str, Callable[[Nodes], None]] = {
    "large-documents": partial(measure_large_documents, is_compressible=True),
    "large-random-documents": partial(measure_large_documents, is_compressible=False),
    "field-caps": measure_field_caps,
    "unread-responses": measure_unread_responses,
    "timeout": measure_timeout,
    "slow-overload": partial(measure_overload, line_count=2_000_000, create_body=create_slow_search),
    "cheap-overload": partial(measure_overload, line_count=1_000_000, create_body=create_search),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS))
    parser.add_argument("--searcher-core", default="0")
    arguments = parser.parse_args()
    for name in arguments.scenarios:
        with (
            tempfile.TemporaryDirectory() as directory,
            Cluster(Path(directory), is_secured=False) as cluster,
        ):
            cluster.start_blob_service()
            _, indexer = cluster.start_nodes("coordinator", "indexer")
            [searcher] = cluster.start_nodes(
                "searcher", launcher=["taskset", "--cpu-list", arguments.searcher_core]
            )
            print(f"# {name}")
            SCENARIOS[name](Nodes(indexer, searcher))


if __name__ == "__main__":
    main()
