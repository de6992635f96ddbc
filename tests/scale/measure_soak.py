#!/usr/bin/env python3
"""Runs a cluster for an hour with a constant amount of live data, and checks that its memory is flat.

Each round is one `dunlin-bench surge --control` on new indexes, which expire in the next round and are then
deleted. Other indexes last for the whole run: they have a pipeline, a short retention and ES|QL queries.
The caches fill in the first round. It needs Linux, 2 cores, 3 GB of memory and 3 GB of disk.
"""

import argparse
import http.client
import itertools
import json
import os
import random
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from run_many_searchers import BLOB_ADDRESS, Launcher, Node

ROUND_SECONDS = 300
SAMPLE_INTERVAL_SECONDS = 5
MAX_GROWTH_MEGABYTES_PER_MINUTE = 1.0
CACHE_ARGUMENTS = ["--memory-cache-mb=48", "--disk-cache-mb=128", "--id-memory-mb=32"]
SURGE_ARGUMENTS = ["--profile=local", "--time-scale=0.55", "--line-rate=3000", "--search-rate=10"]
SURGE_ARGUMENTS += ["--preload-lines=500000", "--preload-seconds=15", "--control"]
LASTING_INDEX_COUNT = 50
PIPELINE = {
    "processors": [
        {"grok": {"field": "message", "patterns": ["%{WORD:method} %{URIPATH:path} took %{INT:took:int}ms"]}},
        {"gsub": {"field": "message", "pattern": "(?<=password=)[^& ]+", "replacement": "***"}},
    ]
}
TEMPLATE = {
    "index_patterns": ["lasting-*"],
    "template": {"settings": {"default_pipeline": "soak", "retention": "3m"}},
}
ESQL_QUERIES = [
    "STATS requests = COUNT(*), p99 = PERCENTILE(took, 99) BY path | SORT p99 DESC | LIMIT 10",
    'GROK message "user=%{INT:user}" | STATS users = COUNT_DISTINCT(user) BY BUCKET(@timestamp, 1 minute)',
    "EVAL seconds = took / 1000.0 | SORT @timestamp DESC | KEEP message, seconds | LIMIT 100",
    "STATS lines = COUNT(*) BY CATEGORIZE(message)",
]


class Client:
    def __init__(self, indexers: list[Node], searchers: list[Node]) -> None:
        self.indexers, self.searchers = indexers, searchers
        self.failure_count = 0
        self.is_stopped = threading.Event()

    def record_failure(self, description: str) -> None:
        self.failure_count += 1
        print(f"Failed: {description}", flush=True)

    def send_request(self, nodes: list[Node], method: str, path: str, body: object = None) -> bytes:
        connection = http.client.HTTPConnection(random.choice(nodes).address, timeout=60)
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        try:
            connection.request(method, path, text, {"Content-Type": "application/json"})
            response = connection.getresponse()
            content = response.read()
            if response.status != 200 or b'"errors":true' in content:
                self.record_failure(f"{method} {path[:80]}: {response.status} {content[:300]!r}")
            return content
        except (OSError, http.client.HTTPException) as error:
            self.record_failure(f"{method} {path[:80]}: {error!r}")
            return b""
        finally:
            connection.close()

    def send_bulk(self, query_string: str = "") -> None:
        lines = []
        for index in itertools.islice(itertools.cycle(range(LASTING_INDEX_COUNT)), 500):
            action = {"_index": f"lasting-{index}"}
            if index % 3 == 0:
                action["_id"] = f"{random.getrandbits(64):x}"
            message = (
                f"GET /items/{random.randrange(500)} took {random.randrange(2000)}ms "
                f"user={random.randrange(10**6)} password={random.getrandbits(32):x}"
            )
            document = {"@timestamp": time.strftime("%FT%TZ", time.gmtime()), "message": message}
            lines += [json.dumps({"create": action}), json.dumps(document)]
        self.send_request(self.indexers, "POST", f"/_bulk{query_string}", "\n".join(lines) + "\n")

    def send_esql_query(self) -> None:
        source = (
            f"FROM lasting-{random.randrange(LASTING_INDEX_COUNT)}* | WHERE took > {random.randrange(2000)}"
        )
        query = f"{source} | {random.choice(ESQL_QUERIES)}"
        self.send_request(self.searchers, "POST", "/_query", {"query": query})

    def start_load(self, send: Callable[[], None], interval_seconds: float) -> threading.Thread:
        def repeat_request() -> None:
            while not self.is_stopped.wait(interval_seconds):
                send()

        thread = threading.Thread(target=repeat_request, daemon=True)
        thread.start()
        return thread

    def delete_indexes(self, prefix: str) -> None:
        names = self.send_request(self.searchers, "GET", f"/_cat/indices/{prefix}*?h=index").decode().split()
        for start in range(0, len(names), 100):
            self.send_request(self.indexers, "DELETE", "/" + ",".join(names[start : start + 100]))


def run_round(launcher: Launcher, client: Client, nodes: list[Node], round_index: int) -> list[float]:
    """Returns each node's mean resident megabytes."""
    end_time = time.monotonic() + ROUND_SECONDS
    output_directory = launcher.log_directory / f"round-{round_index}"
    command = [f"{launcher.binary}-bench", "surge", *SURGE_ARGUMENTS, f"--seed={round_index + 1}"]
    command += [f"--index-prefix=round{round_index:03}", f"--output-dir={output_directory}"]
    command.append(f"--indexers={','.join(node.address for node in client.indexers)}")
    command.append(f"--searchers={','.join(node.address for node in client.searchers)}")
    cores = sorted(os.sched_getaffinity(0))
    generator = launcher.start_process(command, cores, output_directory.with_suffix(".log"))
    samples = []
    while generator.poll() is None or time.monotonic() < end_time:
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        samples.append([node.read_memory_megabytes("VmRSS") for node in nodes])
    if generator.returncode != 0:
        client.record_failure(f"the surge of round {round_index} exited with {generator.returncode}")
    for node in nodes:
        (output_directory / f"{node.log_path.stem}.json").write_text(
            json.dumps(node.fetch_metrics(), indent=0)
        )
    client.send_request(client.indexers, "PUT", f"/round{round_index:03}*/_settings", {"retention": "1m"})
    client.delete_indexes(f"round{round_index - 1:03}")
    return [statistics.mean(node_samples) for node_samples in zip(*samples, strict=True)]


def run_soak(launcher: Launcher, round_count: int) -> bool:
    """Returns whether every request succeeded, and memory was flat in the second half."""
    cores = sorted(os.sched_getaffinity(0))
    blob_command = [str(launcher.binary), "blob-server", f"--listen={BLOB_ADDRESS}", "--profile=cloud"]
    blob_command.append(f"--data-dir={launcher.data_directory}/blob")
    launcher.start_process(blob_command, cores, launcher.log_directory / "blob.log")
    nodes = launcher.start_nodes("coordinator", range(1), cores)
    client = Client(
        launcher.start_nodes("indexer", range(1, 3), cores),
        launcher.start_nodes("searcher", range(3, 5), cores),
    )
    nodes += client.indexers + client.searchers
    deadline = time.monotonic() + 60
    while any(node.read_ready_delay() == float("inf") for node in client.indexers + client.searchers):
        if time.monotonic() > deadline:
            sys.exit(f"the nodes were not ready within 60 s: see {launcher.log_directory}")
        time.sleep(1)
    client.send_request(client.indexers, "PUT", "/_ingest/pipeline/soak", PIPELINE)
    client.send_request(client.indexers, "PUT", "/_index_template/lasting", TEMPLATE)
    client.send_bulk("?refresh=wait_for")
    threads = [client.start_load(client.send_bulk, 0.3), client.start_load(client.send_esql_query, 0.5)]
    print(
        "Mean resident MB of each round\nMinute", *(f"{node.log_path.stem:>14}" for node in nodes), flush=True
    )
    start_time, minutes, rows = time.monotonic(), [], []
    for round_index in range(round_count):
        rows.append(run_round(launcher, client, nodes, round_index))
        minutes.append((time.monotonic() - start_time) / 60)
        print(f"{minutes[-1]:6.0f}", *(f"{megabytes:14.0f}" for megabytes in rows[-1]), flush=True)
    client.is_stopped.set()
    for thread in threads:
        thread.join()
    first_index = round_count // 2
    slopes = [
        statistics.linear_regression(minutes[first_index:], column[first_index:]).slope
        for column in zip(*rows, strict=True)
    ]
    print("MB/min", *(f"{slope:14.2f}" for slope in slopes), " in the second half")
    print(f"Failures: {client.failure_count}")
    return client.failure_count == 0 and max(slopes) <= MAX_GROWTH_MEGABYTES_PER_MINUTE


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--binary", type=Path, default=Path("target/release/dunlin"), help="dunlin-bench must be beside it"
    )
    parser.add_argument("--output-dir", type=Path, default=Path("target/bench/soak"))
    parser.add_argument("--data-dir", type=Path, help="where to create the temporary data directory")
    parser.add_argument("--rounds", type=int, default=12, help=f"at least 3, of {ROUND_SECONDS} s each")
    arguments = parser.parse_args()
    if arguments.rounds < 3:
        parser.error(f"--rounds must be at least 3, not {arguments.rounds}")
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=arguments.data_dir) as data_directory:
        binary = arguments.binary.resolve()
        launcher = Launcher(binary, Path(data_directory), arguments.output_dir, CACHE_ARGUMENTS)
        try:
            has_passed = run_soak(launcher, arguments.rounds)
        finally:
            launcher.kill_processes()
    print("Passed" if has_passed else "Failed")
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
