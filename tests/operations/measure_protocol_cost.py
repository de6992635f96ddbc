"""Measures the nodes' CPU time per line for each ingest protocol, from the request to a searchable segment.

Usage: DUNLIN_BINARY=target/release/dunlin python3 tests/operations/measure_protocol_cost.py

Every protocol carries the same time, line, two metadata values and four labels. The protocols take turns.
"""

import json
import random
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from measure_tls_cost import read_cpu_nanoseconds
from protocol_requests import (
    EXPORT_METHOD,
    JSON_HEADERS,
    Entry,
    encode_loki_json,
    encode_loki_protobuf,
    encode_otlp_export,
    open_channel,
)
from secured_cluster import TIMEOUT_SECONDS, Cluster

ROUND_COUNT = 3
CONNECTION_COUNT = 16
# By lines per request.
REQUEST_COUNTS = {1: 800, 10: 800, 1_000: 160}
PATHS = {
    "bulk": "/logs-bulk/_bulk",
    "loki_json": "/loki/api/v1/push",
    "loki_protobuf": "/loki/api/v1/push",
    "hec": "/services/collector/event",
    "grpc": EXPORT_METHOD,
}


def create_entry() -> Entry:
    line = (
        f'10.0.{random.randrange(256)}.{random.randrange(256)} "GET /api/orders/{int(random.paretovariate(0.5))} HTTP/1.1" '
        f'{random.choice([200] * 8 + [404, 502])} {random.randrange(9_999)} "Mozilla/5.0 (X11; Linux x86_64) Firefox/140.0"'
    )
    metadata = {"trace_id": random.randbytes(16).hex(), "user": f"u{int(random.paretovariate(1))}"}
    return Entry(line, metadata, time.time_ns() // 1_000 * 1_000)


def encode_body(protocol: str, line_count: int) -> bytes:
    entries = [create_entry() for _ in range(line_count)]
    service_label = "service.name" if protocol == "grpc" else "service_name"
    labels = {service_label: protocol, "namespace": "shop", "pod": f"web-{random.randrange(50)}", "zone": "b"}
    encoders = {
        "loki_json": encode_loki_json,
        "loki_protobuf": encode_loki_protobuf,
        "grpc": encode_otlp_export,
    }
    if protocol in encoders:
        return encoders[protocol](labels, entries)
    lines: list[object] = []
    for entry in entries:
        event, seconds = {"message": entry.line, "metadata": entry.metadata}, entry.nanoseconds // 1_000 / 1e6
        if protocol == "hec":
            lines.append({"time": seconds, "event": event, "fields": labels})
        else:
            timestamp = datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
            lines += [{"create": {}}, {"@timestamp": timestamp, **event, "labels": labels}]
    return "".join(json.dumps(line, separators=(",", ":")) + "\n" for line in lines).encode()


def send_bodies(cluster: Cluster, protocol: str, bodies: Sequence[bytes]) -> None:
    if protocol == "grpc":
        with open_channel(cluster, cluster.nodes[-1]) as channel:
            for body in bodies:
                assert channel.unary_unary(EXPORT_METHOD, bytes, bytes)(body, TIMEOUT_SECONDS) == b""
        return
    client = cluster.create_client(cluster.nodes[-1])
    for body in bodies:
        response = client.send_request(
            f"POST {PATHS[protocol]}", body, {} if protocol == "loki_protobuf" else JSON_HEADERS
        )
        assert response.status in (200, 204), response


def print_costs(cluster: Cluster, lines_per_request: int) -> None:
    nodes, request_count = cluster.nodes[-2:], REQUEST_COUNTS[lines_per_request]
    line_count = lines_per_request * request_count
    costs = defaultdict(list)

    def count_lines(protocol: str) -> int:
        request_line = f"GET /logs-{protocol}/_count?wait_for_writes&ignore_unavailable"
        return int(cluster.create_client(nodes[-1]).fetch_json(request_line)["count"])

    for protocol in list(PATHS) * ROUND_COUNT:
        bodies = [encode_body(protocol, lines_per_request) for _ in range(request_count)]
        expected_count = count_lines(protocol) + line_count
        start_times = [read_cpu_nanoseconds([node]) for node in nodes]
        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            shares = [bodies[offset::CONNECTION_COUNT] for offset in range(CONNECTION_COUNT)]
            list(executor.map(partial(send_bodies, cluster, protocol), shares))
        assert count_lines(protocol) == expected_count
        costs[protocol].append(
            [
                (read_cpu_nanoseconds([node]) - start) / 1e3 / line_count
                for node, start in zip(nodes, start_times)
            ]
        )
        # Its merges would otherwise count for the next protocol.
        cluster.create_client(nodes[-1]).fetch_json(f"DELETE /logs-{protocol}")
    for protocol, rounds in costs.items():
        totals = [round(sum(node_costs), 2) for node_costs in rounds]
        ratio = statistics.median(totals) / statistics.median(sum(node_costs) for node_costs in costs["bulk"])
        receiver_cost = statistics.median(node_costs[-1] for node_costs in rounds)
        print(
            f"{lines_per_request:5} lines {protocol:14} {totals} µs, {ratio:.2f} of bulk, receiver {receiver_cost:.2f} µs"
        )


def run_measurement() -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), is_secured=False, has_certificate=False) as cluster,
    ):
        cluster.start_blob_service()
        cluster.start_nodes("coordinator", "indexer", "searcher")
        for lines_per_request in REQUEST_COUNTS:
            print_costs(cluster, lines_per_request)


if __name__ == "__main__":
    run_measurement()
