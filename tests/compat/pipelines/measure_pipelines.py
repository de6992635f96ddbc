"""Measures lines per CPU-second for access logs, with and without a pipeline of grok, date and convert.

The servers run side by side and get the same bulks in alternating rounds. The CPU time is that of all of a server's
processes, including Dunlin's local S3 service, until they are idle again. The first round of each is a warm-up.
"""

import argparse
import json
import os
import random
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from servers import DUNLIN_BINARY, Server, start_dunlin, start_opensearch
from simulation_cases import USER_AGENTS

LINES_PER_BULK = 2_000
PIPELINE = {
    "processors": [
        {"grok": {"field": "message", "patterns": ["%{COMBINEDAPACHELOG}"]}},
        {"date": {"field": "timestamp", "formats": ["dd/MMM/yyyy:HH:mm:ss Z"]}},
        {"convert": {"field": "response", "type": "integer"}},
        {"convert": {"field": "bytes", "type": "long"}},
    ]
}
# With the final `drop`, nothing is indexed, which isolates the cost of parsing.
PIPELINES = {"parse": PIPELINE, "parse-and-drop": {"processors": [*PIPELINE["processors"], {"drop": {}}]}}


def generate_bulks(line_count: int, seed: int) -> tuple[list[bytes], int]:
    """Also returns the sum of the lines' response sizes."""
    generator, lines, total_size = random.Random(seed), [], 0
    for number in range(line_count):
        client = int(generator.paretovariate(0.3)) * 2_654_435_761 % 2**32
        address = ".".join(str(byte) for byte in client.to_bytes(4))
        timestamp = time.strftime("%d/%b/%Y:%H:%M:%S +0000", time.gmtime(1_790_000_000 + number // 100))
        path = f"/api/v1/{generator.choice(['orders', 'users', 'cart'])}/{generator.randrange(10**6)}?page={generator.randrange(9)}"
        status, size = generator.choice([200] * 8 + [404, 500]), generator.randrange(90_000)
        message = f'{address} - - [{timestamp}] "GET {path} HTTP/1.1" {status} {size} "https://example.com/" "{generator.choice(USER_AGENTS)}"'
        lines.append(f'{{"index":{{}}}}\n{json.dumps({"message": message})}\n')
        total_size += size
    return [
        "".join(lines[start : start + LINES_PER_BULK]).encode()
        for start in range(0, line_count, LINES_PER_BULK)
    ], total_size


def read_cpu_seconds(pid: int) -> float:
    """Of the process and its children."""
    tick_count = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = path.read_text().rsplit(")", 1)[1].split()
        except OSError:
            continue
        if str(pid) in (path.parent.name, fields[1]):
            tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def wait_until_idle(server: Server) -> float:
    previous_seconds = float("-inf")
    while (cpu_seconds := read_cpu_seconds(server.pid)) - previous_seconds > 0.05:
        previous_seconds = cpu_seconds
        time.sleep(1)
    return cpu_seconds


def measure_round(server: Server, pipeline: str, bulks: list[bytes], total_size: int) -> tuple[float, float]:
    """Returns the lines per CPU-second, and the median seconds of a bulk."""
    line_count = sum(bulk.count(b"\n") for bulk in bulks) // 2
    server.fetch_json("PUT", "/access", {"settings": {"default_pipeline": pipeline, "number_of_replicas": 0}})

    def send_bulk(bulk: bytes) -> float:
        start_time = time.monotonic()
        assert server.fetch_json("POST", "/access/_bulk?filter_path=errors", bulk) == {"errors": False}
        return time.monotonic() - start_time

    start_seconds = wait_until_idle(server)
    with ThreadPoolExecutor(4) as executor:
        latency = statistics.median(executor.map(send_bulk, bulks))
    server.fetch_json("POST", "/access/_refresh")
    assert server.fetch_json("GET", "/access/_count")["count"] == (
        0 if pipeline == "parse-and-drop" else line_count
    )
    cpu_seconds = wait_until_idle(server) - start_seconds
    if pipeline == "parse":
        response = server.fetch_json(
            "POST", "/access/_search", {"size": 0, "aggs": {"size": {"sum": {"field": "bytes"}}}}
        )
        assert response["aggregations"]["size"]["value"] == total_size
    server.fetch_json("DELETE", "/access")
    return line_count / cpu_seconds, latency


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lines", type=int, default=300_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--profile", default="none")
    parser.add_argument(
        "--baseline",
        type=Path,
        help="compare writes without a pipeline with this Dunlin binary, not with OpenSearch",
    )
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        starters = {"dunlin": start_dunlin(directory / "dunlin", DUNLIN_BINARY, arguments.profile)}
        if arguments.baseline:
            starters["baseline"] = start_dunlin(directory / "baseline", arguments.baseline, arguments.profile)
        else:
            starters["opensearch"] = start_opensearch()
        servers = {name: stack.enter_context(starter) for name, starter in starters.items()}
        for round_number in range(arguments.rounds + 1):
            bulks, total_size = generate_bulks(arguments.lines, round_number)
            for pipeline in ["_none"] if arguments.baseline else PIPELINES:
                for name, server in servers.items():
                    if pipeline in PIPELINES:
                        server.fetch_json("PUT", f"/_ingest/pipeline/{pipeline}", PIPELINES[pipeline])
                    rate, latency = measure_round(server, pipeline, bulks, total_size)
                    print(
                        f"round {round_number} {pipeline:14} {name:10} {rate:9,.0f} lines per CPU-second, {latency * 1000:4.0f} ms per bulk",
                        flush=True,
                    )


if __name__ == "__main__":
    main()
