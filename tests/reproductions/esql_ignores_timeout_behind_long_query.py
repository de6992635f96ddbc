"""An ES|QL query must end at its `timeout`, also while it waits for a thread behind the last stages of another query.

The searcher has one core. The control runs the long query's stages inside its search, by leaving out `LIMIT`.
"""

# Cores: exclusive

import random
import threading
import time
from collections.abc import Iterator

from esql_support import Check, run_checks_with_control
from local_cluster import send_request
from queries_support import SearchClient

# `timeout=1s`, and the 0.7 s that a wait may add.
MAX_DURATION_SECONDS = 1.7
LONG_QUERY_TIMEOUT_SECONDS = 5
SHORT_QUERIES = [
    'FROM small | WHERE level LIKE "E*" | STATS COUNT(*)',
    "FROM small | STATS errors = COUNT(*) | EVAL rate = errors / 60.0",
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[Check]:
    generator = random.Random(1)
    messages = [" ".join(f"w{generator.randrange(10**6)}" for _ in range(1000)) for _ in range(2000)]
    client.create_index("logs", [{"message": message} for message in messages])
    client.create_index("small", [{"level": "ERROR"}])
    aggregates = ", ".join(f'MAX(LENGTH(REPLACE(message, "w[0-9]+", "{number}")))' for number in range(300))
    long_query = f"FROM logs {'' if is_control else '| LIMIT 2000 '}| STATS {aggregates}"
    for query in SHORT_QUERIES:
        arguments = (
            client.port,
            "POST",
            f"/_query?timeout={LONG_QUERY_TIMEOUT_SECONDS}s",
            {"query": long_query},
        )
        thread = threading.Thread(target=send_request, args=arguments, kwargs={"timeout": 60.0})
        thread.start()
        time.sleep(2)
        if not thread.is_alive():
            raise RuntimeError("the long query ended within 2 s")
        response = client.send_once("POST", "/_query?timeout=1s", {"query": query})
        thread.join()
        duration = response.end_time - response.start_time
        description = f"{query} got {response.status} after {duration:.1f} s, within {MAX_DURATION_SECONDS} s"
        yield description, True, duration <= MAX_DURATION_SECONDS


run_checks_with_control(list_checks)
