#!/usr/bin/env python3
"""Runs the surge with 1,500 searcher processes and 60 indexers on one machine, at a load that it can carry.

`dunlin-bench surge` sends the load and checks the answers. This script starts and drains the nodes on
its timeline, and reports what depends on their number. It needs Linux, 32 cores and about 40 GB.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

# A loopback address of its own, with ports below the ephemeral range.
HOST = "127.77.0.1"
BLOB_ADDRESS = f"{HOST}:9990"
FIRST_NODE_PORT = 10_000
# The timeline of `dunlin-bench surge`, in seconds before scaling.
RAMP_START, PLATEAU_START, SCALE_IN_START, SCALE_IN_DURATION = 60, 180, 360, 48
CACHE_ARGUMENTS = ["--memory-cache-mb=32", "--disk-cache-mb=0", "--result-cache-mb=4"]


@dataclass
class Node:
    address: str
    process: subprocess.Popen[bytes]
    log_path: Path
    start_time: float

    def read_ready_delay(self) -> float:
        """From the process's start until it logged that it is ready; infinite if it has not."""
        match = re.search(r"^(\S+)Z +INFO .*\bready$", self.log_path.read_text(), re.MULTILINE)
        if match is None:
            return float("inf")
        return datetime.fromisoformat(match[1] + "+00:00").timestamp() - self.start_time

    def read_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def read_memory_megabytes(self, field: str) -> float:
        match = re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{self.process.pid}/status").read_text())
        return int(match[1]) / 1024 if match else 0.0

    def fetch_metrics(self) -> dict[str, float]:
        samples = re.findall(r"^dunlin_(\w+) (\S+)$", fetch_text(self.address, "/metrics"), re.MULTILINE)
        return {name: float(value) for name, value in samples}


class Launcher:
    def __init__(
        self, binary: Path, data_directory: Path, log_directory: Path, node_arguments: list[str]
    ) -> None:
        self.node_arguments = node_arguments
        self.binary, self.data_directory, self.log_directory = binary, data_directory, log_directory
        self.processes: list[subprocess.Popen[bytes]] = []

    def start_process(self, command: list[str], cores: list[int], log_path: Path) -> subprocess.Popen[bytes]:
        with log_path.open("wb") as log:
            pinned_command = ["taskset", "-c", ",".join(map(str, cores)), *command]
            process = subprocess.Popen(
                pinned_command, stdout=log, stderr=log, env={"PATH": os.environ["PATH"]}
            )
        self.processes.append(process)
        return process

    def start_nodes(self, role: str, numbers: range, cores: list[int]) -> list[Node]:
        """Each node gets one of `cores`, in turn."""

        def start_node(number: int) -> Node:
            address, log_path = format_address(number), self.log_directory / f"{role}-{number}.log"
            command = [
                str(self.binary),
                "node",
                f"--role={role}",
                f"--listen={address}",
                *self.node_arguments,
            ]
            command += [
                f"--store=http://{BLOB_ADDRESS}/dunlin",
                f"--data-dir={self.data_directory / str(number)}",
            ]
            start_time = time.time()
            return Node(
                address,
                self.start_process(command, [cores[number % len(cores)]], log_path),
                log_path,
                start_time,
            )

        with ThreadPoolExecutor(8) as pool:
            return list(pool.map(start_node, numbers))

    def kill_processes(self) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()


def format_address(number: int) -> str:
    return f"{HOST}:{FIRST_NODE_PORT + 2 * number}"


def fetch_text(address: str, path: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}{path}", timeout=30) as response:
        return str(response.read().decode())


def read_machine_cpu_seconds() -> float:
    """Of all processes, so that a run on a shared machine can be recognized."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().splitlines()[0].split()[1:9]]
    return (sum(ticks) - ticks[3] - ticks[4]) / os.sysconf("SC_CLK_TCK")


def print_distribution(name: str, values: list[float]) -> None:
    values = sorted(values)
    p50, p99 = values[len(values) // 2], values[len(values) * 99 // 100]
    print(
        f"{name}: p50 {p50:.2f}, p99 {p99:.2f}, maximum {values[-1]:.2f}, sum {sum(values):.1f}", flush=True
    )


def report_tier(name: str, nodes: list[Node]) -> None:
    with ThreadPoolExecutor(8) as pool:
        metrics = list(pool.map(Node.fetch_metrics, nodes))
    print_distribution(f"{name}, resident MB", [node.read_memory_megabytes("VmRSS") for node in nodes])
    print_distribution(
        f"{name}, of which private MB", [node.read_memory_megabytes("RssAnon") for node in nodes]
    )
    for metric in ["rpc_outbound_connections", "rpc_inbound_connections", "searches_total"]:
        if metric in metrics[0]:
            print_distribution(f"{name}, {metric}", [sample[metric] for sample in metrics])
    if "searches_total" in metrics[0]:
        print(
            f"{name}: {sum(sample['searches_total'] > 0 for sample in metrics)} of {len(nodes)} were a root"
        )
        for source in ["peer", "owner", "store"]:
            print_distribution(
                f"{name}, MB from {source}",
                [sample[f"fill_{source}_bytes_total"] / 1e6 for sample in metrics],
            )


def run_phase(name: str, end_time: float, tiers: dict[str, list[Node]]) -> None:
    """Waits until `end_time`, and reports the CPU of each tier and the store's totals."""

    def read_cpu_seconds() -> list[float]:
        tier_seconds = [sum(node.read_cpu_seconds() for node in nodes) for nodes in tiers.values()]
        return [*tier_seconds, read_machine_cpu_seconds()]

    start_time, start_seconds = time.time(), read_cpu_seconds()
    time.sleep(max(0.0, end_time - time.time()))
    duration = time.time() - start_time
    usage = [
        f"{tier} {(end - start) / duration:.2f}"
        for tier, start, end in zip([*tiers, "whole machine"], start_seconds, read_cpu_seconds(), strict=True)
    ]
    print(
        f"\n== {name}, {duration:.0f} s; load average {os.getloadavg()[0]:.0f}; busy cores: {', '.join(usage)}"
    )
    statistics = json.loads(fetch_text(BLOB_ADDRESS, "/_admin/stats"))
    print("store:", {name: value for name, value in statistics.items() if name != "prefixes"}, flush=True)


def run_surge(arguments: argparse.Namespace, launcher: Launcher) -> int:
    cores = sorted(os.sched_getaffinity(0))
    coordinator_cores, service_cores, indexer_cores, searcher_cores = (
        cores[:1],
        cores[1:7],
        cores[7:13],
        cores[13:],
    )
    blob_command = [
        str(launcher.binary),
        "blob-server",
        f"--listen={BLOB_ADDRESS}",
        f"--data-dir={launcher.data_directory}/blob",
    ]
    launcher.start_process(blob_command, service_cores, launcher.log_directory / "blob.log")
    indexer_numbers = range(3, 3 + arguments.indexers)
    normal_numbers = range(indexer_numbers.stop, indexer_numbers.stop + arguments.searchers)
    surge_numbers = range(normal_numbers.stop, normal_numbers.stop + arguments.surge_searchers)
    tiers = {
        "coordinators": launcher.start_nodes("coordinator", range(3), coordinator_cores),
        "indexers": launcher.start_nodes("indexer", indexer_numbers, indexer_cores),
        "normal searchers": launcher.start_nodes("searcher", normal_numbers, searcher_cores),
    }
    run_phase("start", time.time() + 15, tiers)
    print_distribution(
        "idle searchers, resident MB",
        [node.read_memory_megabytes("VmRSS") for node in tiers["normal searchers"]],
    )

    start_time, scale = int(time.time()) + arguments.preload_seconds, arguments.time_scale
    command = [
        f"{launcher.binary}-bench",
        "surge",
        "--profile=local",
        "--sparse",
        f"--start-at={start_time}",
        f"--time-scale={scale}",
    ]
    command += [
        f"--search-rate={arguments.search_rate}",
        f"--line-rate={arguments.line_rate}",
        f"--preload-lines={arguments.preload_lines}",
    ]
    command += [f"--blob-services={BLOB_ADDRESS}", f"--output-dir={arguments.output_dir}"]
    for option, numbers in [
        ("indexers", indexer_numbers),
        ("searchers", normal_numbers),
        ("surge-searchers", surge_numbers),
    ]:
        command.append(f"--{option}={','.join(map(format_address, numbers))}")
    generator = launcher.start_process(command, service_cores, arguments.output_dir / "generator.log")
    run_phase("preload", start_time, tiers)
    run_phase("normal load", start_time + RAMP_START * scale, tiers)

    join_time = time.time()
    surge_nodes = tiers["surge searchers"] = launcher.start_nodes("searcher", surge_numbers, searcher_cores)
    print(f"\nstarting {len(surge_nodes)} processes took {time.time() - join_time:.1f} s")
    run_phase("joins", time.time() + 5, tiers)
    run_phase("ramp", start_time + PLATEAU_START * scale, tiers)
    delays = [node.read_ready_delay() for node in surge_nodes]
    print_distribution("seconds from a process's start until it was ready", delays)
    print(
        f"all were ready after {max(node.start_time + delay for node, delay in zip(surge_nodes, delays, strict=True)) - join_time:.1f} s"
    )
    run_phase("plateau", start_time + SCALE_IN_START * scale - 8, tiers)
    for name, nodes in tiers.items():
        report_tier(name, nodes)

    for count, node in enumerate(reversed(surge_nodes), start=1):
        stop_time = start_time + (SCALE_IN_START + SCALE_IN_DURATION * count / len(surge_nodes)) * scale
        time.sleep(max(0.0, stop_time - time.time()))
        node.process.terminate()
    print(
        f"\n{sum(node.process.wait(60) != 0 for node in surge_nodes)} drained searchers exited with an error"
    )
    removal_count = sum(node.log_path.read_text().count("it was silent") for node in tiers["coordinators"])
    print(
        f"{removal_count} members were removed for silence; see {arguments.output_dir}/report.md for the searches"
    )
    return generator.wait(180)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--binary", type=Path, default=Path("target/release/dunlin"), help="dunlin-bench must be beside it"
    )
    parser.add_argument("--output-dir", type=Path, default=Path("target/bench/many-searchers"))
    parser.add_argument("--data-dir", type=Path, help="where to create the temporary data directory")
    parser.add_argument("--indexers", type=int, default=60)
    parser.add_argument("--searchers", type=int, default=200)
    parser.add_argument("--surge-searchers", type=int, default=1_300)
    parser.add_argument("--search-rate", type=int, default=100, help="per second, before the surge")
    parser.add_argument("--line-rate", type=int, default=10_000)
    parser.add_argument("--preload-lines", type=int, default=2_000_000)
    parser.add_argument("--preload-seconds", type=int, default=45)
    parser.add_argument("--time-scale", type=float, default=0.4)
    arguments = parser.parse_args()
    log_directory = arguments.output_dir / "logs"
    log_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=arguments.data_dir) as data_directory:
        launcher = Launcher(arguments.binary.resolve(), Path(data_directory), log_directory, CACHE_ARGUMENTS)
        try:
            raise SystemExit(run_surge(arguments, launcher))
        finally:
            launcher.kill_processes()


if __name__ == "__main__":
    main()
