"""Measures the goodput of one-core searchers that are offered ten times their sustainable rate of searches.

Usage: DUNLIN_BINARY=target/release/dunlin python3 tests/operations/measure_search_goodput.py [WORKLOAD...]

The peak is the best of several closed loops. The overload is an open loop. A search that finds all of
`--connection-count` connections busy is not sent, as in a client with a bounded pool.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import random
import resource
import select
import socket
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path

from measure_isolation import create_bulk, create_search
from secured_cluster import Cluster, Node

CLIENT_TIMEOUT_SECONDS = 10
PROCESS_COUNT = 2
CLOSED_LOOP_RATE = 1e9


def create_slow_search() -> object:
    pattern = f"*request*user*{random.randrange(100)}*{random.randrange(1_000)}*"
    return {"query": {"wildcard": {"message.keyword": pattern}}, "track_total_hits": True}


def create_cheap_search() -> object:
    """Its bounds are random, so that the result cache does not answer it."""
    bounds = {"gte": random.randrange(5_000), "lte": random.randrange(45_000, 50_000)}
    filters = [{"range": {"user": bounds}}, {"range": {"@timestamp": {"gte": "now-1h"}}}]
    return json.loads(json.dumps(create_search())) | {"query": {"bool": {"filter": filters}}}


@dataclass
class Workload:
    line_count: int
    create_body: Callable[[], object]
    searcher_count: int = 1
    shard_count: int = 1


WORKLOADS = {
    "cheapest": Workload(10_000, create_cheap_search),
    "cheap": Workload(1_000_000, create_cheap_search),
    "slow": Workload(2_000_000, create_slow_search),
    "sharded": Workload(1_000_000, create_cheap_search, searcher_count=4, shard_count=8),
}


@dataclass
class Load:
    """What one process sends."""

    addresses: list[str]
    authorization: str
    create_body: Callable[[], object]
    rate: float = CLOSED_LOOP_RATE
    connection_count: int = 1
    seconds: float = 20

    def format_request(self) -> bytes:
        body = json.dumps(self.create_body())
        headers = f"Host: localhost\r\nAuthorization: {self.authorization}\r\nContent-Length: {len(body)}"
        return f"POST /logs/_search HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()


@dataclass
class Connection:
    stream: socket.socket
    send_time: float = 0
    head: bytes = b""
    remaining_bytes: int = 0
    # The first request, until the connection is established.
    unsent_request: bytes = b""

    def receive_response(self) -> bool:
        """Reads what has arrived, and returns whether the response is complete."""
        data = b""
        with suppress(ConnectionError, TimeoutError):
            data = self.stream.recv(1 << 16)
        if not data:
            # A node evicts connections past its limit.
            self.head = b"HTTP/1.1 000\r\nconnection: close"
            return True
        if not self.head:
            self.head, _, data = data.partition(b"\r\n\r\n")
            self.remaining_bytes = int(self.head.partition(b"content-length: ")[2].partition(b"\r")[0])
        self.remaining_bytes -= len(data)
        return self.remaining_bytes == 0


def send_load(load: Load) -> dict[int, list[float]]:
    """Returns the latencies of the responses that arrive within `load.seconds`, by status.

    Status 0 is a timeout, or a connection that closed without a response.
    """
    requests, poller = [load.format_request() for _ in range(50_000)], select.epoll()
    addresses = itertools.cycle(load.addresses)
    connections: dict[int, Connection] = {}
    idle_connections: list[Connection] = []
    latencies: dict[int, list[float]] = defaultdict(list)
    start_time, scheduled_count, sent_count = time.monotonic(), 0, 0
    while (now := time.monotonic()) < start_time + load.seconds:
        due_count = int((now - start_time) * load.rate) - scheduled_count
        free_count = len(idle_connections) + load.connection_count - len(connections)
        batch_size = min(due_count, free_count, 256)
        scheduled_count += due_count if batch_size == free_count else batch_size
        for _ in range(batch_size):
            request, sent_count = requests[sent_count % len(requests)], sent_count + 1
            if not idle_connections:
                # A blocking connect would stop every connection for 1 s whenever the node's listen queue is full.
                host, port = next(addresses).split(":")
                stream = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
                stream.connect_ex((host, int(port)))
                poller.register(stream, select.EPOLLOUT)
                connections[stream.fileno()] = Connection(stream, now, unsent_request=request)
                continue
            connection = idle_connections.pop()
            connection.send_time, connection.head = now, b""
            with suppress(ConnectionError):
                connection.stream.sendall(request)
        for descriptor, _ in poller.poll(0.001):
            connection = connections[descriptor]
            if connection.unsent_request:
                poller.modify(descriptor, select.EPOLLIN)
                with suppress(ConnectionError, TimeoutError):
                    connection.stream.sendall(connection.unsent_request)
                connection.unsent_request = b""
                continue
            if connection.head and connection.remaining_bytes == 0:
                # The node closed an idle connection.
                idle_connections.remove(connection)
                connections.pop(descriptor).stream.close()
                continue
            if not connection.receive_response():
                continue
            latency = time.monotonic() - connection.send_time
            latencies[int(connection.head[9:12]) if latency < CLIENT_TIMEOUT_SECONDS else 0].append(latency)
            if b"connection: close" in connection.head:
                connections.pop(descriptor).stream.close()
            else:
                idle_connections.append(connection)
    return latencies


def measure_goodput(searchers: list[Node], load: Load) -> tuple[float, float]:
    """Returns the successful searches per second, and per CPU-second of `searchers`."""
    start_cpu_seconds = sum(map(Node.read_cpu_seconds, searchers))
    with multiprocessing.get_context("fork").Pool(PROCESS_COUNT) as pool:
        results = pool.map(send_load, [load] * PROCESS_COUNT)
    cpu_seconds = sum(map(Node.read_cpu_seconds, searchers)) - start_cpu_seconds
    summaries = [f"{load.connection_count * PROCESS_COUNT} connections, {cpu_seconds / load.seconds:.0%} CPU"]
    for status in sorted({status for result in results for status in result}):
        values = sorted(latency * 1e3 for result in results for latency in result[status])
        p50, p99 = (values[len(values) * percent // 100] for percent in (50, 99))
        summaries.append(f"{status}: {len(values) / load.seconds:.1f}/s, p50 {p50:.0f} ms, p99 {p99:.0f} ms")
    print("  " + "; ".join(summaries), flush=True)
    success_count = sum(len(result[200]) for result in results)
    return success_count / load.seconds, success_count / cpu_seconds


def run_workload(cluster: Cluster, name: str, arguments: argparse.Namespace) -> None:
    workload = WORKLOADS[name]
    cluster.start_blob_service()
    _, indexer = cluster.start_nodes("coordinator", "indexer")
    cores = range(arguments.first_core, arguments.first_core + workload.searcher_count)
    searchers = [
        cluster.start_nodes("searcher", launcher=["taskset", "--cpu-list", str(core)])[0] for core in cores
    ]
    client, batch_size = (
        cluster.create_client(indexer),
        min(workload.line_count, 100_000) // workload.shard_count,
    )
    client.fetch_json("PUT /logs", {"settings": {"number_of_shards": workload.shard_count}})
    for _ in range(workload.line_count // batch_size):
        client.fetch_json("POST /logs/_bulk?filter_path=errors&refresh", create_bulk(batch_size))
    load = Load(
        [node.address for node in searchers], cluster.create_key(indexer, "logs"), workload.create_body
    )
    # Lets merges finish and warms the cache.
    send_load(load)
    peaks = [
        measure_goodput(searchers, replace(load, connection_count=count * len(searchers)))
        for count in (1, 4, 16)
    ]
    peak_rate, peak_cpu_rate = map(max, zip(*peaks, strict=True))
    for connection_count in arguments.connection_count:
        rate, process_connection_count = 10 * peak_rate / PROCESS_COUNT, connection_count // PROCESS_COUNT
        load = replace(load, rate=rate, connection_count=process_connection_count, seconds=arguments.seconds)
        goodput, cpu_goodput = measure_goodput(searchers, load)
        print(
            f"{name}: goodput is {goodput / peak_rate:.0%} of the peak of {peak_rate:.1f}/s,",
            f"and {cpu_goodput / peak_cpu_rate:.0%} per CPU-second; {searchers[0].read_peak_memory_mb()} MB",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=list(WORKLOADS))
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--connection-count", type=int, nargs="+", default=[512, 4_000])
    parser.add_argument(
        "--first-core", type=int, default=0, help="Searchers use up to four cores from this one"
    )
    arguments = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    os.sched_setaffinity(
        0, os.sched_getaffinity(0) - set(range(arguments.first_core, arguments.first_core + 4))
    )
    for name in arguments.workloads:
        with (
            tempfile.TemporaryDirectory() as directory,
            Cluster(Path(directory), has_certificate=False) as cluster,
        ):
            run_workload(cluster, name, arguments)


if __name__ == "__main__":
    main()
