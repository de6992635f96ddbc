"""Scrolls of read-only keys store no sort values in the catalog, so they cannot exhaust an indexer.

Trigger: three keys each open 99 scrolls (within `max_open_scrolls`) that are sorted by a field with a 7 MB
value, and fetch the second page of each with its first id. A long `missing` value in the sort does the
same without such a document.

With --control the value has 7 KB.
"""

# Duration: 220 s

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check, send_request
from local_cluster import encode_bulk

VALUE_BYTES = 7000 if IS_CONTROL else 7_000_000
OBSERVATION_SECONDS = 5 if IS_CONTROL else 60


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster(indexer_count=2, searcher_count=2) as cluster:
        ports = [cluster.get_port("searcher", index) for index in range(2)]
        _, globex = cluster.create_key("globex", "globex-*", ["admin"])
        keys = [cluster.create_key(f"acme{number}", "acme-*", ["read"])[1] for number in range(3)]
        require_success(ports[0], globex, "PUT", "/globex-logs/_doc/1", {"message": "acknowledged"})
        bulk = encode_bulk([{"index": {}}, {"text": "x" * VALUE_BYTES}] * 2)
        require_success(ports[0], ADMINISTRATOR, "POST", "/acme-logs/_bulk?refresh=true", bulk)

        def open_scroll(key: str) -> dict[str, Any]:
            body = {"size": 1, "_source": False, "sort": "text.keyword"}
            return require_success(
                ports[0], key, "POST", "/acme-logs/_search?scroll=1h&filter_path=_scroll_id", body
            )

        def fetch_pages(key: str, port: int, scrolls: list[dict[str, Any]]) -> None:
            for scroll in scrolls:
                request = ("POST", "/_search/scroll?filter_path=took", {"scroll_id": scroll["_scroll_id"]})
                while not cluster.killed_nodes and send_request(port, key, *request).status == 429:
                    time.sleep(0.1)

        scrolls_by_key = {key: [open_scroll(key) for _ in range(99)] for key in keys}
        with ThreadPoolExecutor(6) as executor:
            for key, scrolls in scrolls_by_key.items():
                for index, port in enumerate(ports):
                    executor.submit(fetch_pages, key, port, scrolls[index::2])
        statuses, deadline = [], time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            for node in cluster.nodes:
                if not node.is_running():
                    node.start_process()
            statuses.append(send_request(ports[0], globex, "GET", "/globex-logs/_doc/1", timeout=10).status)
            time.sleep(1)
        return (
            not cluster.killed_nodes and set(statuses) == {200},
            "no node exceeds its memory, and every get of another tenant has status 200",
            (
                f"{cluster.describe_memory()}; with restarts, the gets of the next {OBSERVATION_SECONDS} s had "
                f"{dict(Counter(statuses))}"
            ),
        )


run_check(check_behaviour)
