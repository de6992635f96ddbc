"""A running `_delete_by_query` deletes nothing from an index that replaces its own under the same name.

Trigger: `orders` and its copy `orders-v2` were loaded in the same order on otherwise idle shards, so their
sequence numbers are equal. While `orders/_delete_by_query` runs, its node pauses for about a second, and
`orders` is replaced by an alias of `orders-v2`. `--control` deletes `orders` but does not create the alias.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Node, encode_bulk, send_request
from semantics_support import IS_CONTROL, count_documents, require_success, run_check, send_with_retries

DOCUMENT_COUNT = 100_000
BULK_LENGTH = 20_000


def check_deletion(nodes: list[Node]) -> tuple[str, str]:
    ports = [node.port for node in nodes]
    for index, status in (("orders", "obsolete"), ("orders-v2", "current")):
        for start in range(0, DOCUMENT_COUNT, BULK_LENGTH):
            pairs = [
                ({"index": {"_id": str(number)}}, {"status": status})
                for number in range(start, start + BULK_LENGTH)
            ]
            require_success(
                ports[0], "POST", f"/{index}/_bulk", encode_bulk(line for pair in pairs for line in pair)
            )
    with ThreadPoolExecutor(1) as executor:
        body = {"query": {"term": {"status": "obsolete"}}}
        deletion = executor.submit(
            send_request, ports[0], "POST", "/orders/_delete_by_query", body, timeout=60.0
        )
        deadline = time.monotonic() + 30
        while (
            send_with_retries(ports[1], "GET", "/orders/_doc/0").status == 200 and time.monotonic() < deadline
        ):
            time.sleep(0.01)
        nodes[0].process.send_signal(signal.SIGSTOP)
        try:
            replace_index(ports[1])
        finally:
            nodes[0].process.send_signal(signal.SIGCONT)
        print(deletion.result().status, str(deletion.result().body)[:200])
    return f"{DOCUMENT_COUNT} in orders-v2", f"{count_documents(ports[0], 'orders-v2')} in orders-v2"


def replace_index(port: int) -> None:
    require_success(port, "DELETE", "/orders")
    if not IS_CONTROL:
        require_success(port, "PUT", "/orders-v2/_alias/orders")


run_check(check_deletion, needs_nodes=True, searcher_count=2, profile="cloud")
