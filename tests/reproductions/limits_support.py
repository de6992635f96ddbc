"""A secured cluster with two tenants, and a measurement of what one tenant's requests cost the nodes and the other."""

import base64
import collections
import json
import os
import sys
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from guards_support import (
    ADMINISTRATOR,
    MEMORY_LIMIT_MB,
    SecuredCluster,
    read_resident_mb,
    require_success,
    send_request,
)

# The resident memory at which a node gets SIGKILL. A higher value shows how far past its limit a node grows.
KILL_THRESHOLD_MB = int(os.environ.get("KILL_THRESHOLD_MB", MEMORY_LIMIT_MB))


class TwoTenantCluster(SecuredCluster):
    """`acme` and `globex` have keys with `read` and `write` on their own prefix. `globex-logs` has one document."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        self.peak_mb_by_role = collections.Counter()
        super().__init__(*arguments, **options)

    def __enter__(self) -> Any:
        super().__enter__()
        try:
            self.searcher_port, self.indexer_port = self.get_port("searcher"), self.get_port("indexer")
            _, self.acme = self.create_key("acme", "acme-*", ["read", "write"])
            _, self.globex = self.create_key("globex", "globex-*", ["read", "write"])
            require_success(
                self.indexer_port, self.globex, "PUT", "/globex-logs/_doc/1?refresh=true", {"message": "a"}
            )
        except BaseException:
            self.__exit__()
            raise
        return self

    def enforce_memory_limit(self) -> None:
        while not self.stop_event.wait(0.01):
            for node in list(self.nodes):
                process = node.process
                if process is None or process.poll() is not None:
                    continue
                resident_mb = read_resident_mb(process.pid)
                self.peak_mb_by_role[node.role] = max(self.peak_mb_by_role[node.role], resident_mb)
                if resident_mb > KILL_THRESHOLD_MB:
                    self.killed_nodes.append(node.role)
                    process.kill()
                    process.wait()

    def list_ended_nodes(self) -> list[str]:
        """Includes those that only a raised `KILL_THRESHOLD_MB` has kept alive."""
        ended = [
            f"{node.role} (exit code {node.process.poll()})"
            for node in self.nodes
            if node.process and not node.is_running()
        ]
        return ended or [
            f"{role} (over its limit)"
            for role, peak_mb in self.peak_mb_by_role.items()
            if peak_mb > MEMORY_LIMIT_MB
        ]

    def send_admin_request(self, method: str, path: str, body: Any = None) -> Any:
        return require_success(self.indexer_port, ADMINISTRATOR, method, path, body)

    def write_documents(self, index_name: str, documents: Any, batch_size: int = 20_000) -> None:
        documents = list(documents)
        for start in range(0, len(documents), batch_size):
            body = "".join(
                '{"create":{}}\n' + json.dumps(document) + "\n"
                for document in documents[start : start + batch_size]
            )
            result = self.send_admin_request(
                "POST", f"/{index_name}/_bulk?refresh=true&filter_path=errors", body.encode()
            )
            assert not result["errors"], f"a bulk to {index_name} has item errors"

    def fill_searcher_cache(self) -> None:
        """`globex` stores and scans 960 MB of random text, which nearly fills the searcher's memory cache."""
        for _ in range(60):
            texts = (base64.b64encode(os.urandom(3_000), b"ab") for _ in range(4_000))
            body = b"".join(b'{"create":{}}\n{"payload":"%s"}\n' % text for text in texts)
            self.send_admin_request("POST", "/globex-payloads/_bulk?filter_path=errors", body)
        time.sleep(12)
        for pattern in ("*qqqqqqq*", "*wwwwwww*"):
            search = {
                "size": 0,
                "track_total_hits": True,
                "query": {"wildcard": {"payload.keyword": pattern}},
            }
            require_success(self.searcher_port, self.globex, "POST", "/globex-payloads/_search", search)
        print(f"the searcher has {read_resident_mb(self.list_running_nodes('searcher')[0].process.pid)} MB")

    def measure_impact(self, send_load: Callable[[], Any], label: str) -> dict[str, Any]:
        """Runs `send_load` while `globex` searches and writes five times a second."""
        searches, writes, stop_event = [], [], threading.Event()

        def send_periodically(responses: list[Any], *request: Any) -> None:
            while not stop_event.wait(0.2):
                responses.append(send_request(*request, timeout=10))

        threads = [
            threading.Thread(
                target=send_periodically,
                args=(searches, self.searcher_port, self.globex, "GET", "/globex-logs/_search?q=a"),
            ),
            threading.Thread(
                target=send_periodically,
                args=(writes, self.indexer_port, self.globex, "POST", "/globex-logs/_doc", {"message": "b"}),
            ),
        ]
        self.peak_mb_by_role.clear()
        for thread in threads:
            thread.start()
        start_time = time.monotonic()
        try:
            outcome = send_load()
            duration = time.monotonic() - start_time
            time.sleep(1)
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
        impact = {
            "duration_s": round(duration, 1),
            "peak_mb": {role: self.peak_mb_by_role[role] for role in ("indexer", "searcher")},
            "ended_nodes": self.list_ended_nodes(),
            "search_count": len(searches),
            "failed_searches": sum(response.status != 200 for response in searches),
            "max_search_s": round(
                max((response.end_time - response.start_time for response in searches), default=0), 2
            ),
            "failed_writes": sum(response.status != 201 for response in writes),
            "max_write_s": round(
                max((response.end_time - response.start_time for response in writes), default=0), 2
            ),
        }
        print(f"{label}: {outcome}\n    {impact}", flush=True)
        return impact


def send_concurrently(request_count: int, *request: Any, timeout: float = 60, headers: Any = None) -> str:
    """Sends `request_count` copies of a request at once, and returns the count of each outcome."""
    with ThreadPoolExecutor(request_count) as executor:
        send_one = lambda _: send_request(*request, timeout=timeout, headers=headers, max_parsed_bytes=400)
        responses = list(executor.map(send_one, range(request_count)))
    samples = {response.status: str(response.body)[:330] for response in responses}
    return f"{dict(collections.Counter(response.status for response in responses))} {samples}"


def is_isolated(impact: dict[str, Any], max_latency_s: float = 3.0) -> bool:
    has_failure = impact["ended_nodes"] or impact["failed_searches"] or impact["failed_writes"]
    return not has_failure and max(impact["max_search_s"], impact["max_write_s"]) <= max_latency_s


def run_with_control(check_behaviour: Callable[[bool], bool], description: str) -> None:
    """`check_behaviour(is_control)` returns whether the behaviour is correct. Exits with 0, 1 (bug) or 2 (harness)."""
    try:
        if not check_behaviour(True):
            print("HARNESS FAILURE: the control failed")
            sys.exit(2)
        is_correct = check_behaviour(False)
    except Exception:
        traceback.print_exc()
        print("HARNESS FAILURE")
        sys.exit(2)
    print("FIXED" if is_correct else f"BUG: {description}")
    sys.exit(0 if is_correct else 1)
