"""The scenarios of `measure_limits.py` that read."""

import asyncio
import json
import random
import resource
import socket
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

from limit_harness import OVERLOAD_SECONDS, Harness, Scenario
from measure_isolation import create_bulk, create_pattern_search, create_search
from secured_cluster import format_bulk

CLIENT_TIMEOUT_SECONDS = 10
MAX_CONNECTION_COUNT = 4_000
FLOOD_SECONDS = 20


def write_lines(harness: Harness, line_count: int) -> None:
    for _ in range(line_count // 100_000):
        assert harness.write_bulk(create_bulk(100_000)) == {201: 100_000}


def measure_request(harness: Harness, request_line: str, body: object = b"") -> None:
    start_time = time.monotonic()
    response = harness.reader.send_request(request_line, body)
    print(
        f"  {request_line}: {response.status}, {len(response.body)} bytes, {time.monotonic() - start_time:.2f} s",
        json.loads(response.body)["error"]["reason"] if response.status != 200 else "",
    )


def measure_remaining_cpu(harness: Harness) -> None:
    """The second period shows the CPU time that the bystander needs."""
    samples = []
    for seconds in (0, 2, 2):
        time.sleep(seconds)
        samples.append(sum(searcher.read_cpu_seconds() for searcher in harness.searchers))
    print(
        f"  CPU in the next 2 s: {samples[1] - samples[0]:.2f} s; in the 2 s after: {samples[2] - samples[1]:.2f} s"
    )


def send_unread_search(harness: Harness, body: object) -> socket.socket:
    host, port = harness.searchers[0].address.split(":")
    connection = socket.create_connection((host, int(port)))
    connection.sendall(format_search(harness, body))
    return connection


def format_search(harness: Harness, body: object) -> bytes:
    text = json.dumps(body)
    headers = f"Host: localhost\r\nAuthorization: {harness.authorization}\r\nContent-Length: {len(text)}"
    return f"POST /logs/_search HTTP/1.1\r\n{headers}\r\n\r\n{text}".encode()


def measure_large_documents(harness: Harness, is_compressible: bool) -> None:
    document_count = 3_000 if is_compressible else 1_000
    for start in range(0, document_count, 20):
        lines: list[object] = []
        for number in range(start, start + 20):
            text = "word " * 200_000 if is_compressible else random.randbytes(500_000).hex()
            lines += [{"index": {"_id": str(number)}}, {"n": number, "text": text}]
        harness.write_bulk(format_bulk(*lines))
    harness.start_measurement()
    for parameters in ("_source=false", "_source=n", "_source=true"):
        measure_request(harness, f"POST /logs/_search?size=10000&{parameters}")
        measure_request(
            harness, f"POST /logs/_mget?{parameters}", {"ids": list(map(str, range(document_count)))}
        )


def measure_field_caps(harness: Harness) -> None:
    for start in range(0, 3_000, 100):
        actions = {number: {"index": {"_index": f"service-{number}"}} for number in range(start, start + 100)}
        harness.write_bulk(
            "".join(
                format_bulk(action, {f"f{number}_{field}": 1 for field in range(7)})
                for number, action in actions.items()
            )
        )
    for start in range(0, 600_000, 20_000):
        documents = ({"n": 1, "widgets": {f"w{key}": {"name": "a"}}} for key in range(start, start + 20_000))
        harness.write_bulk("".join(format_bulk({"index": {}}, document) for document in documents))
    harness.start_measurement()
    measure_request(harness, "GET /service-*/_field_caps?fields=*")
    measure_request(harness, "GET /service-*/_field_caps?fields=*&include_unmapped=true")
    measure_request(harness, "GET /logs/_field_caps?fields=*")


def measure_unread_responses(harness: Harness) -> None:
    harness.write_bulk(format_bulk({"index": {}}, {"text": "word " * 400}) * 10_000)
    harness.start_measurement()
    connections = []
    for _ in range(150):
        connections.append(send_unread_search(harness, {"size": 10_000}))
        connections[-1].recv(12, socket.MSG_PEEK)
    print(" ", Counter(connection.recv(12)[9:] for connection in connections))
    measure_request(harness, "POST /logs/_search?size=10")
    for connection in connections:
        connection.close()
    measure_request(harness, "POST /logs/_search?size=10000")


def measure_timeout(harness: Harness) -> None:
    write_lines(harness, 1_000_000)
    patterns = [
        {"regexp": {"message.keyword": f".*[a-f].{{{14 + number % 20}}}[0-9].{{{number // 20}}}"}}
        for number in range(300)
    ]
    body = {"query": {"bool": {"should": patterns}}, "track_total_hits": True}
    # Merges make the segments large.
    time.sleep(15)
    harness.start_measurement()
    measure_request(harness, "POST /logs/_search", create_pattern_search(1))
    measure_request(harness, "POST /logs/_search?timeout=1s", body)
    measure_remaining_cpu(harness)
    with send_unread_search(harness, body):
        time.sleep(2)
    measure_remaining_cpu(harness)


async def send_open_loop(
    harness: Harness, create_body: Callable[[], object], rate: float
) -> list[tuple[int, float]]:
    """Returns the status and the latency of each search. Status 0 is a timeout, and -1 a lack of connections."""
    host, port = harness.searchers[0].address.split(":")
    idle_connections: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
    outcomes: list[tuple[int, float]] = []
    tasks: set[asyncio.Task[None]] = set()

    async def send_search() -> None:
        send_time = time.monotonic()
        reader, writer = (
            idle_connections.pop() if idle_connections else await asyncio.open_connection(host, port)
        )
        try:
            async with asyncio.timeout(CLIENT_TIMEOUT_SECONDS):
                writer.write(format_search(harness, create_body()))
                head = await reader.readuntil(b"\r\n\r\n")
                await reader.readexactly(int(head.split(b"content-length: ")[1].split()[0]))
            if b"connection: close" in head:
                writer.close()
            else:
                idle_connections.append((reader, writer))
            outcomes.append((int(head[9:12]), time.monotonic() - send_time))
        except TimeoutError:
            writer.close()
            outcomes.append((0, CLIENT_TIMEOUT_SECONDS))

    start_time = time.monotonic()
    for index in range(int(rate * OVERLOAD_SECONDS)):
        if (delay := start_time + index / rate - time.monotonic()) > 0 or index % 64 == 0:
            await asyncio.sleep(delay)
        if len(tasks) >= MAX_CONNECTION_COUNT:
            outcomes.append((-1, 0))
            continue
        tasks.add(task := asyncio.create_task(send_search()))
        task.add_done_callback(tasks.remove)
    await asyncio.gather(*tasks)
    return outcomes


def measure_overload(
    harness: Harness, line_count: int, create_body: Callable[[], object], factor: int
) -> object:
    """The peak rate is per CPU-second of the searcher, without the bystander. Goodput is per second, beside it."""
    write_lines(harness, line_count)
    client, [searcher] = harness.reader, harness.searchers
    # The first period lets merges finish and warms the cache.
    for seconds in (20, 10):
        start_time, start_cpu_seconds, search_count = time.monotonic(), searcher.read_cpu_seconds(), 0
        while time.monotonic() < start_time + seconds:
            search_count += client.send_request("POST /logs/_search", create_body()).status == 200
    peak_rate = search_count / (searcher.read_cpu_seconds() - start_cpu_seconds)
    print(f"  one client: {peak_rate:.2f} searches per CPU-second")
    harness.start_measurement()
    outcomes = asyncio.run(send_open_loop(harness, create_body, peak_rate * factor))
    counts = Counter(status for status, _ in outcomes)
    goodput = counts[200] / (time.monotonic() - harness.start_time)
    return f"goodput {goodput:.1f}/s, {goodput / peak_rate:.0%} of the peak; {dict(counts)}"


def create_slow_search() -> object:
    pattern = f"*request*user*{random.randrange(100)}*{random.randrange(100)}*"
    return {"query": {"wildcard": {"message.keyword": pattern}}, "track_total_hits": True}


def define_overload(line_count: int, create_body: Callable[[], object], factor: int) -> Scenario:
    return Scenario(
        lambda harness: measure_overload(harness, line_count, create_body, factor), searcher_count=1
    )


def send_flood(harness: Harness, request_line: str, body: object, connection_count: int = 8) -> object:
    """Repeats the request on connections that close at the end. Status 0 is a request that was cut off then."""
    harness.start_measurement()
    text, end_time = json.dumps(body), time.monotonic() + FLOOD_SECONDS

    def send_requests(number: int) -> Counter[int]:
        client, statuses = harness.create_client(harness.searchers[number % 2]), Counter[int]()
        while (remaining_seconds := end_time - time.monotonic()) > 0:
            client.connection.timeout = remaining_seconds
            try:
                statuses[client.send_request(request_line, text).status] += 1
            except OSError:
                statuses[0] += 1
            client.connection.close()
        return statuses

    with ThreadPoolExecutor(connection_count) as pool:
        statuses = sum(pool.map(send_requests, range(connection_count)), Counter[int]())
    measure_remaining_cpu(harness)
    return dict(statuses)


def define_flood(request_line: str, create_body: Callable[[], object], connection_count: int = 8) -> Scenario:
    def run_flood(harness: Harness) -> object:
        document = {f"field{number}": number for number in range(30)} | {"message": "word " * 20}
        harness.write_bulk("".join(format_bulk({"index": {}}, document | {"n": n}) for n in range(5_000)))
        return send_flood(harness, request_line, create_body(), connection_count)

    return Scenario(run_flood)


def create_highlighted_search() -> object:
    patterns = [{"regexp": {"message": f".*{number}.*a.{{9}}"}} for number in range(500)]
    return {"highlight": {"fields": {"message": {}}, "highlight_query": {"bool": {"should": patterns}}}}


def create_repeated_metadata_search() -> object:
    child = {"max": {"field": "n"}, "meta": {"numbers": list(range(20_000))}}
    return {"size": 0, "aggs": {"n": {"terms": {"field": "n", "size": 3_000}, "aggs": {"child": child}}}}


def measure_field_caps_flood(harness: Harness) -> object:
    for start in range(0, 300_000, 20_000):
        documents = ({"widgets": {f"w{key}": 1}} for key in range(start, start + 20_000))
        harness.write_bulk("".join(format_bulk({"index": {}}, document) for document in documents))
    return send_flood(harness, "POST /logs/_field_caps", {"fields": "widgets.w1"})


def measure_idle_connections(harness: Harness) -> object:
    """Holds more connections than the searcher's limit, for longer than the bystander's connections last."""
    host, port = harness.searchers[0].address.split(":")
    connection_count = min(20_000, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2) + 2_500
    harness.start_measurement()
    with ExitStack() as stack:
        for remaining_count in reversed(range(connection_count)):
            stack.enter_context(socket.create_connection((host, int(port))))
            time.sleep(0.01 if remaining_count < 2_500 else 0)
    return f"{connection_count} connections"


READ_SCENARIOS = {
    "large-documents": Scenario(partial(measure_large_documents, is_compressible=True)),
    "large-random-documents": Scenario(partial(measure_large_documents, is_compressible=False)),
    "field-caps": Scenario(measure_field_caps),
    "unread-responses": Scenario(measure_unread_responses),
    "timeout": Scenario(measure_timeout),
    "source-patterns": define_flood(
        "POST /logs/_search", lambda: {"size": 1_000, "_source": [f"*x{number}*" for number in range(4_000)]}
    ),
    "highlight-patterns": define_flood("POST /logs/_search", create_highlighted_search),
    "repeated-metadata": define_flood("POST /logs/_search", create_repeated_metadata_search),
    "multi-get-patterns": define_flood(
        f"POST /logs/_mget?_source={'a,' * 7_000}", lambda: {"ids": ["1"] * 6_000}
    ),
    "large-scroll-bodies": define_flood(
        "POST /logs/_search?scroll=1m", lambda: {"query": {"ids": {"values": [{"a": [1.5]}] * 300_000}}}
    ),
    "large-context-bodies": define_flood("DELETE /_pit", lambda: {"id": [{"a": [1.5]}] * 300_000}, 128),
    "field-caps-flood": Scenario(measure_field_caps_flood),
    "idle-connections": Scenario(measure_idle_connections),
    "slow-overload-2x": define_overload(5_000_000, create_slow_search, 2),
    "slow-overload": define_overload(5_000_000, create_slow_search, 10),
    "cheap-overload": define_overload(1_000_000, create_search, 10),
}
