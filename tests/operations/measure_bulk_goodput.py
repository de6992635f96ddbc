"""Measures the acknowledged lines of one indexer, on one core, under a multiple of the load that it sustains.

Usage: DUNLIN_BINARY=target/release/dunlin python3 tests/operations/measure_bulk_goodput.py [OPTION...]

The peak is measured in a closed loop, and the overload is an open loop. The store needs about 30 MB per second.
"""

import argparse
import asyncio
import gzip
import multiprocessing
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
from secured_cluster import TIMEOUT_SECONDS, Cluster, Node

# Filebeat's default.
LINES_PER_BULK = 1_600
CLOSED_LOOP_CONNECTION_COUNT = 96
# One process cannot send ten times the peak, and then sends the admitted bodies too slowly as well.
PROCESS_COUNT = 4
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
class Window:
    """What one process measured in one period."""

    outcomes: Counter[str]
    max_latency: float
    seconds: float
    indexer_cpu_seconds: float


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

    async def measure_window(self, seconds: float) -> Window:
        self.outcomes, self.latencies = Counter(), []
        start_time, start_cpu_seconds = time.monotonic(), self.indexer.read_cpu_seconds()
        await asyncio.sleep(seconds)
        seconds, cpu_seconds = (
            time.monotonic() - start_time,
            self.indexer.read_cpu_seconds() - start_cpu_seconds,
        )
        return Window(self.outcomes.copy(), max(self.latencies, default=0), seconds, cpu_seconds)

    async def measure_overload(self, factor: float, seconds: int) -> list[Window]:
        """The first window is the peak, and the last is at half of the peak after the overload."""
        connection_count = CLOSED_LOOP_CONNECTION_COUNT // PROCESS_COUNT
        tasks = [asyncio.create_task(self.send_closed_loop()) for _ in range(connection_count)]
        await asyncio.sleep(WARMUP_SECONDS)
        windows = [await self.measure_window(2 * WINDOW_SECONDS)]
        peak = windows[0].outcomes["200"] * LINES_PER_BULK / windows[0].seconds
        for task in tasks:
            task.cancel()
        task = asyncio.create_task(self.send_open_loop(factor * peak))
        windows += [await self.measure_window(WINDOW_SECONDS) for _ in range(seconds // WINDOW_SECONDS)]
        task.cancel()
        task = asyncio.create_task(self.send_open_loop(peak / 2))
        await asyncio.sleep(WINDOW_SECONDS)
        windows.append(await self.measure_window(WINDOW_SECONDS / 2))
        task.cancel()
        return windows


def run_generator(
    indexer: Node,
    options: argparse.Namespace,
    results: "multiprocessing.Queue[list[Window]]",
    requests: list[bytes],
) -> None:
    connection_count = options.connection_count // PROCESS_COUNT
    generator = LoadGenerator(indexer, cycle(requests), options.whole_bodies, connection_count)
    results.put(asyncio.run(generator.measure_overload(options.factor, options.seconds)))


def report_goodput(name: str, windows: tuple[Window, ...]) -> float:
    """Prints one period of all processes, and returns its acknowledged lines per second."""
    goodput = sum(window.outcomes["200"] * LINES_PER_BULK / window.seconds for window in windows)
    outcomes = sum((window.outcomes for window in windows), Counter[str]())
    print(
        f"{name}: {goodput:,.0f} lines/s, {windows[0].indexer_cpu_seconds / windows[0].seconds:.0%} CPU,",
        f"slowest {max(window.max_latency for window in windows):.2f} s, {dict(outcomes)}",
    )
    return goodput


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
    requests = [create_request(options.gzip) for _ in range(100)]
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), is_secured=False, has_certificate=False) as cluster,
    ):
        cluster.start_blob_service("cloud")
        cluster.spawn_node("coordinator")
        [indexer] = cluster.start_nodes("indexer", launcher=["taskset", "--cpu-list", str(options.core)])
        context = multiprocessing.get_context("fork")
        results: multiprocessing.Queue[list[Window]] = context.Queue()
        for index in range(PROCESS_COUNT):
            arguments = (indexer, options, results, requests[index::PROCESS_COUNT])
            context.Process(target=run_generator, args=arguments, daemon=True).start()
        process_windows = [
            results.get(timeout=options.seconds + TIMEOUT_SECONDS) for _ in range(PROCESS_COUNT)
        ]
        peak_period, *overload_periods, recovery_period = zip(*process_windows, strict=True)
        peak = report_goodput("peak", peak_period)
        shares = [report_goodput("overload", period) / peak for period in overload_periods]
        report_goodput(f"half of the peak, {WINDOW_SECONDS} s later", recovery_period)
        print(
            f"goodput {sum(shares) / len(shares):.0%} of the peak, worst window {min(shares):.0%};",
            f"indexer {indexer.read_peak_memory_mb()} MB",
        )


if __name__ == "__main__":
    main()
