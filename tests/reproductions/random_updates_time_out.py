"""With no store fault, an overload of updates is delayed or gets 429, and never blames the store.

Trigger: 128 clients send bulks of 1,000 updates of random ids to an index of 2,000,000 log lines, for 40
s, while the indexer has one core. The script also checks that no bulk with a 429 was applied. The
control has 2 clients.
"""

# Duration: 90 s

import itertools
import os
import random
import re
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, count_documents, require_success, send_http
from script_support import run_script

DOCUMENT_COUNT = 2_000_000
LOAD_SECONDS = 40


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(profile="cloud", role_arguments={"indexer": ["--disk-cache-mb=512"]}) as cluster:
        indexer, client_count = cluster.get_node("indexer"), 2 if is_control else 128
        port, bulk_numbers, refused_numbers = indexer.port, itertools.count(1), []
        indexer.stop_process(signal.SIGTERM)
        indexer.command_prefix = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
        indexer.start_process()
        cluster.wait_until_ready()

        def load_documents(start: int) -> None:
            line = b'{"index":{"_id":"%d"}}\n{"n":0,"level":"info","message":"request %s of user %d took %d ms"}\n'
            lines = (
                line % (id, random.randbytes(32).hex().encode(), id % 9973, id % 997)
                for id in range(start, start + 10_000)
            )
            require_success(port, "POST", "/logs/_bulk?filter_path=errors", b"".join(lines))

        def send_updates(_: object) -> Counter[Any]:
            outcomes, line = Counter(), b'{"update":{"_id":"%d"}}\n{"doc":{"n":%d}}\n'
            while time.monotonic() < end_time:
                bulk_number = next(bulk_numbers)
                body = b"".join(line % (random.randrange(DOCUMENT_COUNT), bulk_number) for _ in range(1000))
                response = send_http(port, "POST", "/logs/_bulk?filter_path=errors,error", body)
                outcomes[
                    response.status,
                    re.sub(r"\d[\d.:]+", "N", response.body["error"]["reason"])
                    if response.status > 200
                    else "",
                ] += 1
                if response.status == 429:
                    refused_numbers.append(bulk_number)
            return outcomes

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(load_documents, range(0, DOCUMENT_COUNT, 10_000)))
        time.sleep(12)
        end_time = time.monotonic() + LOAD_SECONDS
        with ThreadPoolExecutor(client_count) as executor:
            outcomes = sum(executor.map(send_updates, range(client_count)), Counter())
        for (status, reason), bulk_count in outcomes.most_common():
            print(f"{bulk_count} bulks: {status} {reason}")
        time.sleep(10)
        actual = {
            "timed out": sum(count for (status, _), count in outcomes.items() if status in (0, 503)),
            "documents updated by a bulk with a 429": count_documents(
                port, "logs", {"terms": {"n": refused_numbers}}
            ),
            "blamed the store": sum(
                count for (_, reason), count in outcomes.items() if "does not respond" in reason
            ),
        }
        return dict.fromkeys(actual, 0), actual


if __name__ == "__main__":
    run_script(check_behaviour)
