"""A node's resident memory stays within `--memory-limit-mb`, by refusing requests if necessary.

Each case has a cluster of its own, and reads the node's peak resident size; a container would have been
killed. A case stops at 1.25 times the limit.
- search_all_fields: one search without a field, over 9 million columns, on a searcher with 512 MiB.
- search_distinct_mappings: searches of up to 250 indexes with distinct mappings, on a searcher with 256
  MiB.
- store_templates: 300 index templates of 20,000 fields, on an indexer with 1,024 MiB.
- receive_peer_messages: 8 searchers each forward bulks of 80 MiB to an indexer with 512 MiB.
- send_slow_bodies: 16 API keys each send all but one byte of a 16 MiB bulk, to a searcher with 256 MiB.
  Name cases as arguments to run only those. The control makes each input a hundredth of that size.

Cause: none of these reserves from `MemoryBudget` (dunlin-core/src/memory_budget.rs): opened columns, a
searcher's catalog cache, templates, messages before they have arrived, and bodies, whose 256 MiB
(dunlin-api/src/transport/body.rs) do not scale with the limit.
"""

# Duration: 80 s

import os
import socket
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, create_api_key, require_success, select_differences, send_http
from script_support import run_script


def search_all_fields(cluster: KnownCluster, divisor: int) -> Iterator[Any]:
    for bulk_number in range(90 // divisor or 1):
        lines = (
            b",".join(b'"k%d_%d_%d":"v"' % (bulk_number, row, n) for n in range(100))
            for row in range(1000 // min(divisor, 10))
        )
        body = b"".join(b'{"index":{}}\n{%s}\n' % line for line in lines)
        require_success(
            cluster.get_node("indexer").port, "POST", "/logs/_bulk?filter_path=errors&refresh=true", body
        )
    yield send_http(cluster.get_node("searcher").port, "GET", "/logs/_count?q=absent", timeout=120).status


def search_distinct_mappings(cluster: KnownCluster, divisor: int) -> Iterator[Any]:
    for number in range(250):
        properties = {f"field_{number}_{n}": {"type": "keyword"} for n in range(6000 // divisor)}
        body = {"mappings": {"properties": properties}}
        if send_http(cluster.get_node("indexer").port, "PUT", f"/logs{number}", body).status != 200:
            break
        yield send_http(cluster.get_node("searcher").port, "GET", f"/logs{number}/_search").status


def store_templates(cluster: KnownCluster, divisor: int) -> Iterator[Any]:
    for number in range(300):
        properties = {f"field_{number}_{n}": {"type": "keyword"} for n in range(20_000 // divisor)}
        body = {"index_patterns": [f"logs{number}-*"], "template": {"mappings": {"properties": properties}}}
        yield send_http(
            cluster.get_node("searcher").port, "PUT", f"/_index_template/template{number}", body
        ).status


def receive_peer_messages(cluster: KnownCluster, divisor: int) -> Iterator[Any]:
    for _ in range(7):
        cluster.create_node("searcher").start_process()
    cluster.wait_until_ready()
    ports = [node.port for node in cluster.list_running_nodes("searcher")]
    body = b"".join(
        b'{"index":{}}\n{"message":"%s"}\n' % os.urandom(5000).hex().encode() for _ in range(8000 // divisor)
    )
    with ThreadPoolExecutor(len(ports)) as executor:
        for _ in range(3):
            yield from executor.map(
                lambda port: send_http(port, "POST", "/logs/_bulk?filter_path=errors", body).status, ports
            )


def send_slow_bodies(cluster: KnownCluster, divisor: int) -> Iterator[Any]:
    length, connections = (16 << 20) // divisor, []
    for _ in range(16):
        authorization = create_api_key(cluster.get_node("indexer").port, ["create_doc"])[1]["Authorization"]
        connections.append(
            socket.create_connection(("127.0.0.1", cluster.get_node("searcher").port), timeout=3)
        )
        try:
            headers = f"Host: localhost\r\nAuthorization: {authorization}\r\nContent-Length: {length}\r\n"
            connections[-1].sendall(
                f"POST /logs/_bulk HTTP/1.1\r\n{headers}\r\n".encode() + b" " * (length - 1)
            )
            yield "sent"
        except OSError:
            yield "refused"
    time.sleep(1)


CASES = [
    (search_all_fields, "searcher", 512),
    (search_distinct_mappings, "searcher", 256),
    (store_templates, "indexer", 1024),
    (receive_peer_messages, "indexer", 512),
    (send_slow_bodies, "searcher", 256),
]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    names, actual = [text for text in sys.argv[1:] if text != "--control"], {}
    for run_case, role, limit_mb in CASES:
        if names and run_case.__name__ not in names:
            continue
        with KnownCluster(
            has_secret=True, role_arguments={role: [f"--memory-limit-mb={limit_mb}"]}
        ) as cluster:
            node, outcomes, start_time = cluster.get_node(role), {}, time.monotonic()
            for outcome in run_case(cluster, 100 if is_control else 1):
                outcomes[outcome] = outcomes.get(outcome, 0) + 1
                if node.read_peak_memory_mb() > 1.25 * limit_mb or time.monotonic() - start_time > 180:
                    break
            peak_mb = node.read_peak_memory_mb()
            print(f"{run_case.__name__}: peak {peak_mb} of {limit_mb} MiB; outcomes {outcomes}")
            actual[f"{run_case.__name__} exceeds the limit"] = peak_mb > limit_mb
    return select_differences(dict.fromkeys(actual, False), actual)


if __name__ == "__main__":
    run_script(check_behaviour)
