#!/usr/bin/env python3
"""Runs a small surge on one machine, with a network namespace and a limited link for each node.

Each namespace runs run_surge_machine.py. The searchers' caches together hold one hour, as at `tenth`. Bytes,
calls and CPU times are comparable between runs. Latencies are not those of separate machines: links have no
delay, and searchers share cores. The summary's machine CPU shares are those of the whole machine.

Needs root and iproute2. Start it in new namespaces, which end all of its processes with it:

    unshare --net --pid --fork --kill-child --mount-proc tests/scale/run_surge_namespaces.py --output-dir out
"""

import argparse
import os
import re
import secrets
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from run_surge_machine import END_S, ROLES, STORE_RESTART_S, parse_ranges

SCRIPT_DIRECTORY = Path(__file__).parent
HOST_PREFIX, MTU = "10.9.0.", 60_000
SETUP_SCALE, STORED_BYTES_PER_LINE = 0.25, 80
PRELOAD_LINES_PER_CORE_SECOND = 50_000
INDEXER_CORE_COUNT = 2


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_option = parser.add_argument
    add_option("--output-dir", type=Path, required=True)
    add_option("--binary-dir", type=Path, default="target/release")
    add_option("--blob-dir", type=Path, default="/dev/shm")
    add_option("--cores", type=parse_ranges, default=sorted(os.sched_getaffinity(0)), help="such as 0-7")
    add_option("--profile", default="local", choices=["smoke", "local", "tenth", "hot-index"])
    add_option("--line-rate", type=int, default=12_000)
    add_option("--preload-lines", type=int, default=45_000_000)
    add_option("--search-rate", type=float, default=50.0)
    add_option("--indexer-count", type=int, default=2, help="they share the last two cores")
    add_option("--searcher-count", type=int, default=4)
    add_option("--surge-searcher-count", type=int, default=26)
    add_option("--link-megabytes", type=int, default=60, help="per second and direction")
    add_option("--store-link-megabytes", type=int, help="limits the store's link too")
    add_option("--store-queue-millis", type=int, default=1_000, help="what that link queues before it drops")
    add_option("--read-limit", type=int, default=70, help="store reads per second and prefix; tenth has 550")
    add_option("--time-scale", type=float, default=0.5)
    add_option("--bench-args", default="")
    return parser.parse_args()


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


def format_cores(cores: list[int]) -> str:
    return ",".join(map(str, cores))


class Namespace:
    def __init__(self, index: int, role: str, output_directory: Path) -> None:
        self.index, self.role = index, role
        self.output_directory = output_directory / f"{role}-{index}"
        self.output_directory.mkdir(parents=True)
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; sleep 1d"], stdout=subprocess.PIPE)
        assert holder.stdout is not None
        holder.stdout.readline()
        self.prefix = f"nsenter --net --target {holder.pid}"
        run_command(f"ip link add name port{index} mtu {MTU} type veth peer name eth0 netns {holder.pid}")
        run_command(f"ip link set port{index} master switch up")
        run_command(f"{self.prefix} ip address add {HOST_PREFIX}{index}/24 dev eth0")
        run_command(f"{self.prefix} ip link set eth0 mtu {MTU} up")
        run_command(f"{self.prefix} ip link set lo up")

    def limit_link(self, megabytes_per_second: int, queue_millis: int = 100) -> None:
        discipline = f"root tbf rate {8 * megabytes_per_second}mbit burst 256k latency {queue_millis}ms"
        run_command(f"tc qdisc add dev port{self.index} {discipline}")
        run_command(f"{self.prefix} tc qdisc add dev eth0 {discipline}")

    def start_stage(self, stage: str, cores: list[int], arguments: list[str]) -> None:
        command = [*self.prefix.split(), "taskset", "-c", format_cores(cores), sys.executable]
        command += [str(SCRIPT_DIRECTORY / "run_surge_machine.py"), stage, f"--machine-index={self.index}"]
        with open(self.output_directory / f"{stage}.txt", "wb") as log_file:
            command += [f"--output-dir={self.output_directory}", *arguments]
            subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def set_node_cores(self, cores: list[int]) -> None:
        """A node keeps the core count of its start, so a searcher still plans for one core."""
        for path in self.output_directory.glob("9200.pid"):
            if path.stat().st_mtime < time.time() - 1 and Path(f"/proc/{path.read_text()}").exists():
                command = ["taskset", "--all-tasks", "--pid", "--cpu-list", format_cores(cores)]
                subprocess.run([*command, path.read_text()], check=False, capture_output=True)
                path.rename(path.with_suffix(".pinned"))


def wait_for_preload(log_path: Path, options: argparse.Namespace) -> None:
    """Returns once nearly all lines are stored, and new ones arrive at about their normal rate."""
    while True:
        time.sleep(1)
        text = log_path.read_text() if log_path.exists() else ""
        if "Error" in text:
            sys.exit(text)
        rows = [list(map(int, row)) for row in re.findall(r"(\d+) s preload +(\d+) lines", text)[-2:]]
        if len(rows) == 2 and rows[1][1] > 0.95 * options.preload_lines:
            line_rate = (rows[1][1] - rows[0][1]) / (rows[1][0] - rows[0][0])
            if line_rate < 3 * options.line_rate:
                return


def list_machine_arguments(options: argparse.Namespace, counts: list[int]) -> list[str]:
    hour_mb = 0.96 * options.preload_lines * STORED_BYTES_PER_LINE / (1 << 20)
    bench_arguments = f"--profile={options.profile} --line-rate={options.line_rate} {options.bench_args}"
    return [
        f"--host-prefix={HOST_PREFIX}",
        "--machine-order=1-254",
        f"--machine-counts={format_cores(counts)}",
        f"--binary-dir={options.binary_dir}",
        f"--time-scale={options.time_scale}",
        f"--setup-scale={SETUP_SCALE}",
        f"--search-rate={options.search_rate}",
        f"--blob-args=--profile=cloud --read-limit={options.read_limit} --write-limit=350",
        f"--indexer-args=--memory-cache-mb=128 --disk-cache-mb={hour_mb / options.indexer_count:.0f}",
        f"--searcher-args=--memory-cache-mb={hour_mb / options.searcher_count:.0f} --disk-cache-mb=0",
        f"--bench-args={bench_arguments} --preload-lines={options.preload_lines}",
    ]


def write_summary(namespaces: list[Namespace], output_directory: Path) -> None:
    paths = [str(namespace.output_directory / "condensed.json.xz") for namespace in namespaces]
    command = [sys.executable, str(SCRIPT_DIRECTORY / "condense_surge_output.py")]
    processes = [subprocess.Popen([*command, str(Path(path).parent), path]) for path in paths]
    for process in processes:
        process.wait()
    with open(output_directory / "summary.txt", "wb") as summary_file:
        command = [sys.executable, str(SCRIPT_DIRECTORY / "summarize_surge.py"), *paths]
        subprocess.run(command, check=True, stdout=summary_file)


def run_surge(options: argparse.Namespace, blob_directory: str, cache_directory: str) -> None:
    counts = [1, 1, options.indexer_count, 1, options.searcher_count, options.surge_searcher_count]
    roles = [role for role, count in zip(ROLES, counts, strict=True) for _ in range(count)]
    run_command(f"ip link add name switch up mtu {MTU} type bridge")
    namespaces = [Namespace(index, role, options.output_dir) for index, role in enumerate(roles, 1)]
    searchers = [namespace for namespace in namespaces if namespace.role.endswith("searcher")]
    generator = namespaces[roles.index("generator")]
    shared_cores = options.cores[:-INDEXER_CORE_COUNT]

    def start_stage(stage: str, start_at: float) -> None:
        for namespace in namespaces:
            cores = options.cores
            if namespace in searchers:
                cores = [shared_cores[namespace.index % len(shared_cores)]]
            directory = blob_directory if namespace.role == "blob" else cache_directory
            arguments = [f"--start-at={start_at:.0f}", f"--data-dir={directory}/{namespace.index}"]
            namespace.start_stage(stage, cores, arguments + list_machine_arguments(options, counts))

    preload_s = options.preload_lines / PRELOAD_LINES_PER_CORE_SECOND / len(options.cores)
    earliest_start = time.time() + preload_s
    start_stage("preload", earliest_start)
    wait_for_preload(generator.output_directory / "generator.log", options)
    for namespace in namespaces:
        if namespace in searchers or namespace.role == "indexer":
            namespace.limit_link(options.link_megabytes)
        elif namespace.role == "blob" and options.store_link_megabytes:
            namespace.limit_link(options.store_link_megabytes, options.store_queue_millis)
    start_at = max(earliest_start, time.time() - STORE_RESTART_S * SETUP_SCALE) + 3
    start_stage("timeline", start_at)
    while time.time() < start_at + END_S * options.time_scale + 2:
        time.sleep(0.2)
        for namespace in searchers:
            namespace.set_node_cores(shared_cores)
    write_summary(namespaces, options.output_dir)
    while Path(f"/proc/{(generator.output_directory / 'generator.pid').read_text()}").exists():
        time.sleep(1)
    print((generator.output_directory / "report.md").read_text())


def main() -> None:
    options = parse_options()
    if os.getpid() != 1:
        sys.exit("This script must start in new network and process namespaces: see --help")
    os.environ["DUNLIN_CLUSTER_SECRET"] = secrets.token_hex(16)
    with (
        tempfile.TemporaryDirectory(dir=options.blob_dir) as blob_directory,
        tempfile.TemporaryDirectory() as cache_directory,
    ):
        try:
            run_surge(options, blob_directory, cache_directory)
        finally:
            # In this process namespace, -1 names only the processes that this script has started.
            os.kill(-1, 9)
            time.sleep(1)


if __name__ == "__main__":
    main()
