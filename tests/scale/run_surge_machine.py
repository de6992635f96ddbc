#!/usr/bin/env python3
"""Runs one machine's part of `dunlin-bench surge` with a full hour, on separate machines.

Machines are named PREFIX0, PREFIX1, ... in the order of ROLES, and all get the same arguments and
DUNLIN_CLUSTER_SECRET. There are two stages, so that no searcher's machine is needed during the preload:

preload   Starts the stores without latency, the coordinator, the indexers on all cores, and the generators.
timeline  Once the generators have caught up, and at least 70 s before --start-at: gives the stores their
          latency, pins the indexers, and starts and stops the searchers. Records the machine's counters,
          its nodes' metrics, and the round trips of a UDP probe that shares only the links with Dunlin.

summarize_surge.py reads the output. The defaults are for `curlew`.
"""

import argparse
import json
import multiprocessing
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

ROLES = ("blob", "coordinator", "indexer", "generator", "searcher", "surge-searcher")
STORE_RESTART_S, SEARCHER_START_S, RAMP_START_S = -60, -25, 60
SCALE_IN_START_S, SCALE_IN_DURATION_S, END_S = 360, 48, 420
ZONE_COUNT, ZONE_KILL_S, ZONE_RESTART_S = 3, 216, 276
FIRST_SAMPLE_S, SAMPLE_INTERVAL_S = -30, 5
PROFILE_START_S, PROFILE_DURATION_S = 225, 20
PROBE_PORT, PROBE_CYCLE_S, MAX_PROBE_INTERVAL_S = 9100, 20, 0.1
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def parse_counts(text: str) -> list[int]:
    return [int(count) for count in text.split(",")]


def parse_ranges(text: str) -> list[int]:
    bounds = (parse_counts(part.replace("-", ",")) for part in text.split(","))
    return [index for pair in bounds for index in range(pair[0], pair[-1] + 1)]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_option = parser.add_argument
    add_option("stage", choices=["preload", "timeline"])
    add_option("--start-at", type=int, required=True, help="Unix time; for the preload, the earliest one")
    add_option("--machine-index", type=int, required=True)
    add_option("--host-prefix", required=True)
    add_option("--machine-counts", type=parse_counts, required=True, help=",".join(ROLES))
    # All heads are in one of the stores, which needs 8 cores at the size of `curlew`.
    add_option("--machine-order", type=parse_ranges, default="0-9999", help="such as 0-2,9,4-8")
    add_option("--searchers-per-machine", type=parse_counts, default="1,1", help="normal,surge")
    add_option("--searcher-core-count", type=int, default=1)
    # A starting node sends several requests to every store, which one real bucket would not need.
    add_option("--start-spread-seconds", type=float, default=0.0, help="over which the searchers start")
    add_option("--listen-host", default="0.0.0.0", help="in a rehearsal on one machine, this part's address")
    add_option("--output-dir", type=Path, required=True)
    add_option("--data-dir", type=Path, required=True)
    add_option("--binary-dir", type=Path, default="target/release")
    add_option("--time-scale", type=float, default=1.0)
    add_option("--setup-scale", type=float, default=1.0, help="multiplies the waits before the timeline")
    add_option("--search-rate", type=float, help="in the timeline stage")
    add_option("--perf-binary", help="records a CPU profile of this machine on the plateau")
    add_option("--kill-zone", action="store_true", help="`zone-killed`; needs three coordinators")
    add_option("--blob-args", default="")
    add_option("--indexer-args", default="--memory-cache-mb=256 --disk-cache-mb=8899 --id-memory-mb=1330")
    add_option("--searcher-args", default="--memory-cache-mb=2761 --disk-cache-mb=0")
    add_option("--bench-args", default="--profile=curlew --compress-bulks")
    return parser.parse_args()


def read_rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def read_machine_counters() -> dict[str, float]:
    """All but `available_bytes` are cumulative. Times are in seconds."""
    ticks = [int(count) / os.sysconf("SC_CLK_TCK") for count in read_rows("/proc/stat")[0][1:9]]
    user, nice, system, idle, disk_wait, irq, soft_irq, stolen = ticks
    devices = [row for row in read_rows("/proc/net/dev")[2:] if row[0] != "lo"] or [["0"] * 11]
    device = max(devices, key=lambda row: int(row[1]))
    tcp = dict(zip(*(row for row in read_rows("/proc/net/snmp") if row[0] == "Tcp"), strict=True))
    return {
        "user": user,
        "background": nice,
        "kernel": system + irq + soft_irq,
        "idle": idle + disk_wait,
        "stolen": stolen,
        "disk_busy": max((int(row[12]) for row in read_rows("/proc/diskstats")), default=0) / 1e3,
        "received_bytes": int(device[1]),
        "sent_bytes": int(device[9]),
        "sent_segments": int(tcp["OutSegs"]),
        "resent_segments": int(tcp["RetransSegs"]),
        "available_bytes": int(read_rows("/proc/meminfo")[2][1]) << 10,
    }


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.hosts: dict[str, list[str]] = {}
        for role, count in zip(ROLES, options.machine_counts, strict=True):
            first_index = sum(map(len, self.hosts.values()))
            self.hosts[role] = [
                f"{options.host_prefix}{index}" for index in options.machine_order[first_index:][:count]
            ]
        self.host = f"{options.host_prefix}{options.machine_index}"
        self.role = next(role for role, names in self.hosts.items() if self.host in names)
        self.cores = sorted(os.sched_getaffinity(0))
        addresses = [] if self.role in ("blob", "generator") else self.list_addresses(self.role)
        self.nodes = [address for address in addresses if address.startswith(f"{self.host}:")]

    def list_addresses(self, role: str) -> list[str]:
        process_count = dict(zip(ROLES[-2:], self.options.searchers_per_machine, strict=True)).get(role, 1)
        first_port = 9000 if role == "blob" else 9200
        ports = range(first_port, first_port + 2 * process_count, 2)
        return [f"{name}:{port}" for port in ports for name in self.hosts[role]]

    def get_zone(self, address: str) -> int:
        roles = ROLES[-2:] if self.role in ROLES[-2:] else [self.role]
        return [node for role in roles for node in self.list_addresses(role)].index(address) % ZONE_COUNT

    def kill_and_restart_node(
        self, address: str, cores: list[int], arguments: str
    ) -> subprocess.Popen[bytes]:
        self.sleep_until(ZONE_KILL_S)
        os.kill(self.read_process_id(address.split(":")[1]), signal.SIGKILL)
        self.sleep_until(ZONE_RESTART_S)
        return self.start_node(address, cores, arguments)

    def is_in_killed_zone(self, address: str) -> bool:
        return bool(self.options.kill_zone) and self.get_zone(address) == 0

    def get_unix_time(self, timeline_s: float) -> float:
        scale = self.options.time_scale if timeline_s > 0 else self.options.setup_scale
        return float(self.options.start_at + timeline_s * scale)

    def sleep_until(self, timeline_s: float) -> None:
        time.sleep(max(0.0, self.get_unix_time(timeline_s) - time.time()))

    def start_process(self, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        with open(self.options.output_dir / f"{name}.log", "ab") as log_file:
            process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        (self.options.output_dir / f"{name}.pid").write_text(str(process.pid))
        return process

    def read_process_id(self, name: str) -> int:
        return int((self.options.output_dir / f"{name}.pid").read_text())

    def start_blob_service(self, arguments: str) -> subprocess.Popen[bytes]:
        options = self.options
        command = [f"{options.binary_dir}/dunlin", "blob-server", f"--listen={options.listen_host}:9000"]
        return self.start_process("9000", [*command, f"--data-dir={options.data_dir}", *arguments.split()])

    def start_node(self, address: str, cores: list[int], extra_arguments: str) -> subprocess.Popen[bytes]:
        options, port = self.options, address.split(":")[1]
        store = ",".join(f"http://{service}/dunlin" for service in self.list_addresses("blob"))
        command = ["taskset", "-c", ",".join(map(str, cores)), f"{options.binary_dir}/dunlin", "node"]
        command += [f"--role={self.role.removeprefix('surge-')}", f"--store={store}", "--log-format=json"]
        command += [f"--listen={options.listen_host}:{port}", f"--advertise={address}"]
        command += [f"--zone=zone-{self.get_zone(address)}"] if options.kill_zone else []
        return self.start_process(
            port, [*command, f"--data-dir={options.data_dir / port}", *extra_arguments.split()]
        )

    def start_generator(self) -> subprocess.Popen[bytes]:
        options = self.options
        os.environ["DUNLIN_BASIC_AUTH"] = f"admin:{os.environ['DUNLIN_CLUSTER_SECRET']}"
        arguments = [
            f"--time-scale={options.time_scale}",
            f"--start-at={options.start_at}",
            f"--start-file={options.output_dir / 'start.json'}",
            f"--generator-index={self.hosts['generator'].index(self.host)}",
            f"--generator-count={len(self.hosts['generator'])}",
            f"--indexers={','.join(self.list_addresses('indexer'))}",
            f"--searchers={','.join(self.list_addresses('searcher'))}",
            f"--blob-services={','.join(self.list_addresses('blob'))}",
            f"--output-dir={options.output_dir}",
        ]
        if options.kill_zone:
            arguments += [
                "--disturbance=zone-killed",
                f"--coordinators={','.join(self.list_addresses('coordinator'))}",
            ]
        command = [f"{options.binary_dir}/dunlin-bench", "surge", *options.bench_args.split(), *arguments]
        return self.start_process("generator", command)

    def run_preload(self) -> None:
        shutil.rmtree(self.options.data_dir, ignore_errors=True)
        if self.role == "blob":
            self.start_blob_service("--profile=none").wait()
        elif self.role == "generator":
            # The leader first gives every indexer its shards.
            time.sleep(35 * self.options.setup_scale)
            self.start_generator().wait()
        elif self.role in ("coordinator", "indexer"):
            # The first coordinator must become the leader.
            is_standby = self.host in self.hosts["coordinator"][1:]
            time.sleep((20 if is_standby else 10) * self.options.setup_scale)
            arguments = self.options.indexer_args if self.role == "indexer" else ""
            print(f"exit status {self.start_node(self.nodes[0], self.cores, arguments).wait()}")

    def run_searcher(self, address: str) -> None:
        start_s = SEARCHER_START_S if self.role == "searcher" else RAMP_START_S
        self.sleep_until(start_s + random.random() * self.options.start_spread_seconds)
        core_count = self.options.searcher_core_count
        offsets = range(self.nodes.index(address) * core_count, (self.nodes.index(address) + 1) * core_count)
        cores = [self.cores[-1 - offset % len(self.cores)] for offset in offsets]
        process = self.start_node(address, cores, self.options.searcher_args)
        if self.is_in_killed_zone(address):
            process = self.kill_and_restart_node(address, cores, self.options.searcher_args)
        if self.role == "surge-searcher":
            addresses = self.list_addresses(self.role)
            self.sleep_until(
                SCALE_IN_START_S + SCALE_IN_DURATION_S * (1 - addresses.index(address) / len(addresses))
            )
            process.terminate()
        print(f"{address}: exit status {process.wait()}", flush=True)

    def record_metrics(self, address: str, timeline_s: int) -> None:
        try:
            text = OPENER.open(f"http://{address}/metrics", timeout=4).read().decode()
        except OSError:
            return
        lines = [line for line in text.splitlines() if line[:1] != "#" and not line.endswith((" 0", " 0.0"))]
        path = self.options.output_dir / f"metrics_{address.split(':')[1]}_{timeline_s}.txt"
        path.write_text("\n".join(lines))

    def record_samples(self) -> None:
        with open(self.options.output_dir / "machine.ndjson", "w", buffering=1) as samples:
            for timeline_s in range(FIRST_SAMPLE_S, END_S + 1, SAMPLE_INTERVAL_S):
                self.sleep_until(timeline_s)
                print(json.dumps({"time": timeline_s, **read_machine_counters()}), file=samples)
                for address in self.nodes:
                    threading.Thread(target=self.record_metrics, args=(address, timeline_s)).start()

    def record_profile(self) -> None:
        self.sleep_until(PROFILE_START_S)
        perf, path = self.options.perf_binary, self.options.output_dir / "perf.data"
        duration = str(PROFILE_DURATION_S * self.options.time_scale)
        arguments = [
            "record",
            "--all-cpus",
            "-e",
            "cpu-clock",
            "-F",
            "499",
            "-o",
            str(path),
            "sleep",
            duration,
        ]
        self.start_process("perf", [perf, *arguments]).wait()
        self.sleep_until(END_S)
        command = [perf, "report", "-i", str(path), "--stdio", "-n", "-t", "|", "--sort=comm,dso,sym"]
        (self.options.output_dir / "profile.txt").write_bytes(
            subprocess.run(command, check=False, capture_output=True).stdout
        )

    def run_probe(self) -> None:
        """Probes every other machine in turn, and writes the timeline's second and the round trip in ms."""
        probe_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        probe_socket.bind((self.options.listen_host, PROBE_PORT))

        def receive_probes() -> None:
            with open(self.options.output_dir / "probe.txt", "w", buffering=1024) as round_trips:
                while True:
                    message, sender = probe_socket.recvfrom(64)
                    if message[:1] == b"?":
                        probe_socket.sendto(b"!" + message[1:], sender)
                    else:
                        send_time = float(message[1:])
                        timeline_s = (send_time - self.options.start_at) / self.options.time_scale
                        print(f"{timeline_s:.0f} {1e3 * (time.time() - send_time):.1f}", file=round_trips)

        threading.Thread(target=receive_probes, daemon=True).start()
        peers = [
            socket.gethostbyname(name) for names in self.hosts.values() for name in names if name != self.host
        ]
        random.shuffle(peers)
        while time.time() < self.get_unix_time(END_S):
            probe_socket.sendto(f"?{time.time():.5f}".encode(), (peers[0], PROBE_PORT))
            peers.append(peers.pop(0))
            time.sleep(min(MAX_PROBE_INTERVAL_S, PROBE_CYCLE_S / len(peers)))

    def run_timeline(self) -> None:
        options = self.options
        description = {"host": self.host, "role": self.role, "core_count": len(self.cores)}
        description |= {"start_at": options.start_at, "time_scale": options.time_scale}
        description |= {"setup_scale": options.setup_scale}
        (options.output_dir / "machine.json").write_text(json.dumps(description))
        multiprocessing.Process(target=self.run_probe).start()
        threading.Thread(target=self.record_samples).start()
        if options.perf_binary:
            threading.Thread(target=self.record_profile).start()
        if self.role == "generator":
            start = {"start_at": options.start_at, "search_rate": options.search_rate}
            start |= {f"{role.replace('-', '_')}s": self.list_addresses(role) for role in ROLES[-2:]}
            (options.output_dir / "start.tmp").write_text(json.dumps(start))
            (options.output_dir / "start.tmp").rename(options.output_dir / "start.json")
        elif self.role == "blob":
            self.sleep_until(STORE_RESTART_S)
            os.kill(process_id := self.read_process_id("9000"), signal.SIGKILL)
            while Path(f"/proc/{process_id}").exists():
                time.sleep(0.01)
            self.start_blob_service(options.blob_args).wait()
        elif self.role == "indexer":
            self.sleep_until(STORE_RESTART_S)
            command = ["taskset", "--all-tasks", "--pid", "--cpu-list", ",".join(map(str, self.cores[-2:]))]
            subprocess.run(
                [*command, str(self.read_process_id("9200"))], check=False, stdout=subprocess.DEVNULL
            )
        elif self.role != "coordinator":
            threads = [threading.Thread(target=self.run_searcher, args=(address,)) for address in self.nodes]
            for thread in threads:
                thread.start()
        if self.role in ("coordinator", "indexer") and self.is_in_killed_zone(self.nodes[0]):
            arguments = options.indexer_args if self.role == "indexer" else ""
            self.kill_and_restart_node(self.nodes[0], self.cores[-2:], arguments)
        # Python starts no thread once the main one has ended.
        self.sleep_until(END_S + SAMPLE_INTERVAL_S)


def main() -> None:
    options = parse_options()
    os.environ["DUNLIN_ALLOW_PLAIN_HTTP"] = "true"
    options.output_dir.mkdir(parents=True, exist_ok=True)
    machine = Machine(options)
    machine.run_preload() if options.stage == "preload" else machine.run_timeline()


if __name__ == "__main__":
    main()
