"""At 2.5 times the sustainable rate of long searches, the excess gets 429 instead of timing out, and answers continue.

The control is a build of dfd576cd as DUNLIN_BINARY. Each search scans 5 million lines, and its client waits 10 s.
"""

# Runs: only when named

import random
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from local_cluster import LocalCluster, send_request, send_with_retries

WORDS = [
    "connection",
    "timeout",
    "refused",
    "card",
    "declined",
    "user",
    "login",
    "failed",
    "request",
    "completed",
    "cache",
    "miss",
    "retry",
    "upstream",
    "payment",
]
CLIENT_TIMEOUT_SECONDS, LOAD_SECONDS, OVERLOAD_FACTOR = 10.0, 50, 2.5


def create_bulk() -> bytes:
    lines = (
        f'{{"create":{{}}}}\n{{"message":"{" ".join(random.choices(WORDS, k=4))} for order {random.getrandbits(24)} req={random.getrandbits(128):032x}"}}\n'
        for _ in range(20_000)
    )
    return "".join(lines).encode()


def send_search(ports: list[int], timeout: float) -> tuple[int, float]:
    """Returns the status, which is 0 after a timeout, and the time of the response."""
    query = {"wildcard": {"message.keyword": f"*{random.choice(WORDS)}*order*{random.randrange(10_000)}*"}}
    body = {"query": query, "track_total_hits": True}
    response = send_request(random.choice(ports), "POST", "/logs/_search", body, timeout=timeout)
    return response.status, response.end_time


def check_goodput(cluster: LocalCluster) -> bool:
    for _ in range(250):
        send_with_retries(
            cluster.list_running_nodes("indexer")[0].port,
            "POST",
            "/logs/_bulk?filter_path=errors",
            create_bulk(),
        )
    time.sleep(15)
    ports = [node.port for node in cluster.list_running_nodes("searcher")]
    assert all(send_search(ports, 60)[0] == 200 for _ in range(6)), "a search of the idle cluster failed"
    start_time = time.monotonic()
    with ThreadPoolExecutor(4) as executor:
        answer_count = sum(
            status == 200 for status, _ in executor.map(lambda _: send_search(ports, 60), range(20))
        )
    capacity = answer_count / (time.monotonic() - start_time)

    rate, start_time, futures = OVERLOAD_FACTOR * capacity, time.monotonic(), []
    with ThreadPoolExecutor(1_000) as executor:
        for number in range(int(rate * LOAD_SECONDS)):
            time.sleep(max(0.0, start_time + number / rate - time.monotonic()))
            futures.append(executor.submit(send_search, ports, CLIENT_TIMEOUT_SECONDS))
    results = (future.result() for future in futures)
    statuses = [
        status
        for status, end_time in results
        if CLIENT_TIMEOUT_SECONDS <= end_time - start_time < LOAD_SECONDS
    ]
    goodput = statuses.count(200) / (LOAD_SECONDS - CLIENT_TIMEOUT_SECONDS)
    print(
        f"capacity {capacity:.2f}/s, goodput {goodput:.2f}/s; {statuses.count(429)} refused, {statuses.count(0)} timed out"
    )
    return statuses.count(0) <= len(statuses) / 20 and goodput >= capacity / 2


try:
    with LocalCluster(searcher_count=2) as local_cluster:
        is_correct = check_goodput(local_cluster)
except Exception:
    traceback.print_exc()
    sys.exit(2)
sys.exit(0 if is_correct else 1)
