"""Measures the acknowledged lines of one indexer, on one core, under a multiple of the load that it sustains.

Usage: DUNLIN_BINARY=target/release/dunlin python3 tests/operations/measure_bulk_goodput.py [OPTION...]

The peak is measured in a closed loop, and the overload is an open loop. The store needs about 30 MB per second.
"""

import argparse
import asyncio
import gzip
import os
import random
import resource
import socket
import tempfile
import time
from collections import Counter
from dataclasses import dataclass, field
from itertools import cycle
from pathlib import Path

from limit_harness import create_log_line
from secured_cluster import Cluster, Node

# Filebeat's default.
LINES_PER_BULK = 1_600
CLOSED_LOOP_CONNECTION_COUNT = 96
# Until the indexer's budget for uncommitted writes is full, it acknowledges lines faster than it builds them.
WARMUP_SECONDS = 10
WINDOW_SECONDS = 10
# About that of a new connection on Ethernet. Loopback's takes a whole bulk at once.
SEND_BUFFER_BYTES = 128 << 10
REQUEST_TIMEOUT_SECONDS = 30


def create_request(is_compressed: bool) -> bytes:
    body = "".join('{"create":{}}\n' + create_log_line() for _ in range(LINES_PER_BULK)).encode()
    body, header = (gzip.compress(body, 1), "Content-Encoding: gzip\r\n") if is_compressed else (body, "")
    head = f"POST /logs/_bulk?filter_path=errors HTTP/1.1\r\nHost: localhost\r\n{header}"
    return f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body


@dataclass
class LoadGenerator:
    indexer: Node
    requests: "cycle[bytes]"
    sends_whole_bodies: bool
    free_connection_count: int
    idle_connections: list[socket.socket] = field(default_factory=list)
    outcomes: Counter[str] = field(default_factory=Counter)
    latencies: list[float] = field(default_factory=list)

    async def exchange_request(self) -> str:
        loop, is_new = asyncio.get_running_loop(), not self.idle_connections
        with socket.socket() if is_new else self.idle_connections.pop() as connection:
            if is_new:
                host, port = self.indexer.address.split(":")
                connection.setblocking(False)
                # On loopback the receiver's core also runs the sender's TCP, and would run BBR's pacing timers.
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_BYTES)
                # With one source address, closed connections would use up its ports.
                connection.setsockopt(socket.IPPROTO_IP, socket.IP_BIND_ADDRESS_NO_PORT, 1)
                connection.bind((f"{host.rpartition('.')[0]}.{random.randint(2, 254)}", 0))
                await loop.sock_connect(connection, (host, int(port)))
            send_task = asyncio.create_task(loop.sock_sendall(connection, next(self.requests)))
            try:
                if self.sends_whole_bodies:
                    await send_task
                # A response is short, and is sent with one write.
                response = await loop.sock_recv(connection, 1 << 16)
            finally:
                send_task.cancel()
                await asyncio.gather(send_task, return_exceptions=True)
            if response and b"connection: close" not in response:
                self.idle_connections.append(connection.dup())
            return response[9:12].decode() or "closed"

    async def send_bulk(self) -> None:
        if self.free_connection_count == 0:
            self.outcomes["no free connection"] += 1
            return
        self.free_connection_count -= 1
        start_time = time.monotonic()
        try:
            outcome = await asyncio.wait_for(self.exchange_request(), REQUEST_TIMEOUT_SECONDS)
        except OSError as error:
            outcome = type(error).__name__
        self.free_connection_count += 1
        self.outcomes[outcome] += 1
        if outcome == "200":
            self.latencies.append(time.monotonic() - start_time)

    async def send_closed_loop(self) -> None:
        while True:
            await asyncio.shield(self.send_bulk())

    async def send_open_loop(self, lines_per_second: float) -> None:
        send_time, tasks = time.monotonic(), set[asyncio.Task[None]]()
        while True:
            while send_time < time.monotonic():
                send_time += LINES_PER_BULK / lines_per_second
                tasks.add(task := asyncio.create_task(self.send_bulk()))
                task.add_done_callback(tasks.discard)
            await asyncio.sleep(0.002)

    async def measure_goodput(self, name: str, seconds: float) -> float:
        """Returns the acknowledged lines per second."""
        self.outcomes, self.latencies = Counter(), []
        start_time, start_cpu_seconds = time.monotonic(), self.indexer.read_cpu_seconds()
        await asyncio.sleep(seconds)
        line_count = self.outcomes["200"] * LINES_PER_BULK
        goodput = line_count / (time.monotonic() - start_time)
        print(
            f"{name}: {goodput:,.0f} lines/s,",
            f"{line_count / (self.indexer.read_cpu_seconds() - start_cpu_seconds):,.0f} per CPU-second,",
            f"slowest {max(self.latencies, default=0):.2f} s, {dict(self.outcomes)}",
        )
        return goodput

    async def measure_overload(self, factor: float, seconds: int) -> None:
        tasks = [asyncio.create_task(self.send_closed_loop()) for _ in range(CLOSED_LOOP_CONNECTION_COUNT)]
        await asyncio.sleep(WARMUP_SECONDS)
        peak = await self.measure_goodput("peak", 2 * WINDOW_SECONDS)
        for task in tasks:
            task.cancel()
        task = asyncio.create_task(self.send_open_loop(factor * peak))
        window_count = seconds // WINDOW_SECONDS
        shares = [await self.measure_goodput("overload", WINDOW_SECONDS) / peak for _ in range(window_count)]
        task.cancel()
        task = asyncio.create_task(self.send_open_loop(peak / 2))
        await asyncio.sleep(WINDOW_SECONDS)
        await self.measure_goodput(f"half of the peak, {WINDOW_SECONDS} s later", WINDOW_SECONDS / 2)
        task.cancel()
        print(
            f"goodput {sum(shares) / window_count:.0%} of the peak, worst window {min(shares):.0%};",
            f"indexer {self.indexer.read_peak_memory_mb()} MB",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--factor", type=float, default=10)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--connection-count", type=int, default=2_000)
    parser.add_argument("--core", type=int, default=max(os.sched_getaffinity(0)))
    parser.add_argument("--gzip", action="store_true", help="compress the bulks, as Filebeat and Logstash do")
    parser.add_argument("--whole-bodies", action="store_true", help="read no response until the body is sent")
    options = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {options.core})
    requests = cycle([create_request(options.gzip) for _ in range(100)])
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), is_secured=False, has_certificate=False) as cluster,
    ):
        cluster.start_blob_service("cloud")
        cluster.spawn_node("coordinator")
        [indexer] = cluster.start_nodes("indexer", launcher=["taskset", "--cpu-list", str(options.core)])
        generator = LoadGenerator(indexer, requests, options.whole_bodies, options.connection_count)
        asyncio.run(generator.measure_overload(options.factor, options.seconds))


if __name__ == "__main__":
    main()
