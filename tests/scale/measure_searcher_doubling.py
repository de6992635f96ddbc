#!/usr/bin/env python3
"""Measures the search rate that a fixed search tier sustains at one latency, for several tier sizes.

Each size gets a new cluster and the ramp of `dunlin-bench surge --control`, in proportion to its size.
Every searcher has a core of its own, so the machine must be idle and have twice that many cores.
"""

import argparse
import os
import re
import tempfile
import time
from pathlib import Path

from run_many_searchers import BLOB_ADDRESS, PLATEAU_START, RAMP_START, Launcher

WINDOW_SECONDS = 10
INDEXER_COUNT = 3
RAMP_ROW_PATTERN = re.compile(r"^\| \d+ +\| ramp +\| (\d+) +\| (\S+) +\| (\S+) ", re.MULTILINE)


def find_highest_rate(report: str, percentile: int, limit_ms: float) -> float:
    """The rate at which the ramp last crossed `limit_ms`, interpolated between two windows.

    It is not a number unless the ramp has a window below the limit and ends above it.
    """
    windows = [
        (int(count) / WINDOW_SECONDS, float({50: p50, 99: p99}[percentile]))
        for count, p50, p99 in RAMP_ROW_PATTERN.findall(report)
    ]
    indexes = [index for index, (_, latency) in enumerate(windows) if latency <= limit_ms]
    if not indexes or indexes[-1] == len(windows) - 1:
        return float("nan")
    (rate, latency), (next_rate, next_latency) = windows[indexes[-1] : indexes[-1] + 2]
    return rate + (next_rate - rate) * (limit_ms - latency) / (next_latency - latency)


def run_ramp(arguments: argparse.Namespace, launcher: Launcher, searcher_count: int) -> None:
    cores = sorted(os.sched_getaffinity(0))
    indexer_cores, searcher_cores = cores[:INDEXER_COUNT], cores[-searcher_count:]
    service_cores = cores[INDEXER_COUNT : -max(arguments.searchers)]
    blob_command = [str(launcher.binary), "blob-server", f"--listen={BLOB_ADDRESS}"]
    blob_command.append(f"--data-dir={launcher.data_directory}/blob")
    launcher.start_process(blob_command, service_cores, launcher.log_directory / "blob.log")
    launcher.start_nodes("coordinator", range(1), service_cores)
    indexers = launcher.start_nodes("indexer", range(1, 1 + INDEXER_COUNT), indexer_cores)
    searchers = launcher.start_nodes("searcher", range(100, 100 + searcher_count), searcher_cores)
    time.sleep(5)
    start_time = int(time.time()) + arguments.preload_seconds
    command = [
        f"{launcher.binary}-bench",
        "surge",
        "--control",
        "--sparse",
        f"--profile={arguments.profile}",
        f"--start-at={start_time}",
        f"--time-scale={arguments.time_scale}",
        f"--search-rate={arguments.rate_per_searcher * searcher_count}",
        f"--line-rate={arguments.line_rate}",
        f"--preload-lines={arguments.preload_lines}",
        f"--blob-services={BLOB_ADDRESS}",
        f"--output-dir={launcher.log_directory}",
        f"--indexers={','.join(node.address for node in indexers)}",
        f"--searchers={','.join(node.address for node in searchers)}",
    ]
    generator = launcher.start_process(command, service_cores, launcher.log_directory / "generator.log")
    cpu_seconds = []
    for seconds in [RAMP_START, PLATEAU_START]:
        time.sleep(max(0.0, start_time + seconds * arguments.time_scale - time.time()))
        cpu_seconds.append([node.read_cpu_seconds() for node in searchers])
    ramp_seconds = sorted(round(end - start, 1) for start, end in zip(*cpu_seconds, strict=True))
    print(f"CPU seconds of each of {searcher_count} searchers during the ramp: {ramp_seconds}", flush=True)
    generator.wait()


def print_rates(report_paths: list[Path]) -> None:
    for percentile, limit_ms in [(50, 25), (99, 100), (99, 250)]:
        rates = [find_highest_rate(path.read_text(), percentile, limit_ms) for path in report_paths]
        figures = ", ".join(f"{rate:.0f} ({rate / rates[0]:.2f} times)" for rate in rates)
        print(f"searches/s with a p{percentile} of {limit_ms} ms: {figures}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--binary", type=Path, default=Path("target/release/dunlin"), help="dunlin-bench must be beside it"
    )
    parser.add_argument("--output-dir", type=Path, default=Path("target/bench/searcher-doubling"))
    parser.add_argument("--data-dir", type=Path, help="where to create the temporary data directory")
    parser.add_argument(
        "--reports", type=Path, nargs="+", help="compares these report.md files, and runs nothing"
    )
    parser.add_argument("--searchers", type=int, nargs="+", default=[4, 8])
    parser.add_argument("--rate-per-searcher", type=int, default=150, help="at the start of the ramp")
    parser.add_argument("--profile", choices=["local", "hot-index"], default="local")
    parser.add_argument("--line-rate", type=int, default=30_000)
    parser.add_argument("--preload-lines", type=int, default=5_000_000)
    parser.add_argument("--preload-seconds", type=int, default=60)
    parser.add_argument("--time-scale", type=float, default=1.0)
    arguments = parser.parse_args()
    report_paths = arguments.reports or []
    for searcher_count in [] if arguments.reports else arguments.searchers:
        log_directory = arguments.output_dir / str(searcher_count)
        log_directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=arguments.data_dir) as data_directory:
            cache_arguments = ["--memory-cache-mb=768", "--disk-cache-mb=0"]
            launcher = Launcher(
                arguments.binary.resolve(), Path(data_directory), log_directory, cache_arguments
            )
            try:
                run_ramp(arguments, launcher, searcher_count)
            finally:
                launcher.kill_processes()
        report_paths.append(log_directory / "report.md")
    print_rates(report_paths)


if __name__ == "__main__":
    main()
