"""A cluster with a secret, API keys and an enforced memory limit, for the scripts beside this module."""

import http.client
import json
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

from local_cluster import LocalCluster, Response, send_with_retries
from script_support import run_reproduction, summarize_result

CLUSTER_SECRET = "0123456789abcdef0123456789abcdef"
ADMINISTRATOR = f"Bearer {CLUSTER_SECRET}"
MEMORY_LIMIT_MB = 2048
IS_CONTROL = "--control" in sys.argv


def send_request(
    port: int,
    authorization: str,
    method: str,
    path: str,
    body: Any = None,
    timeout: float = 60.0,
    headers: Any = None,
    max_parsed_bytes: int | None = None,
) -> Response:
    """Sends one request on a new connection. `status` is 0 if no response arrived within `timeout` seconds."""
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body, separators=(",", ":")).encode()
    headers = {"Content-Type": "application/json", "User-Agent": "dunlin-repro", **(headers or {})}
    headers["Authorization"] = authorization
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    start_time = time.monotonic()
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        content = response.read()[:max_parsed_bytes]
    except (OSError, http.client.HTTPException) as error:
        return Response(0, repr(error), None, start_time, time.monotonic())
    finally:
        connection.close()
    end_time = time.monotonic()
    try:
        content = json.loads(content)
    except (ValueError, RecursionError):
        content = content.decode(errors="replace")
    return Response(response.status, content, None, start_time, end_time)


def require_success(
    port: int, authorization: str, method: str, path: str, body: Any = None, timeout: float = 90.0
) -> dict[str, Any]:
    """Returns the body of a 2xx response. Repeats the request after 429, 503 or no response, for `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        response = send_request(port, authorization, method, path, body)
        if 200 <= response.status < 300:
            return response.body
        if response.status not in (0, 408, 429, 503) or time.monotonic() > deadline:
            raise RuntimeError(f"{method} {path} returned {response.status}: {response.body!s:.500}")
        time.sleep(0.2)


def describe_response(response: Response) -> str:
    duration = response.end_time - response.start_time
    return f"status {response.status} after {duration:.1f} s: {response.body!s:.200}"


def read_resident_mb(process_id: int) -> int:
    try:
        with open(f"/proc/{process_id}/statm") as statm_file:
            return int(statm_file.read().split()[1]) * 4096 >> 20
    except (OSError, IndexError):
        return 0


class SecuredCluster(LocalCluster):
    """Sends SIGKILL to a node whose resident memory exceeds its `--memory-limit-mb`, as a container runtime does."""

    def __init__(self, indexer_count: int = 1, searcher_count: int = 1, profile: str = "none") -> None:
        arguments = [
            f"--cluster-secret={CLUSTER_SECRET}",
            f"--memory-limit-mb={MEMORY_LIMIT_MB}",
            "--disk-cache-mb=256",
        ]
        role_arguments = {role: arguments for role in ("coordinator", "indexer", "searcher")}
        super().__init__(indexer_count, searcher_count, 1, profile, role_arguments)
        self.killed_nodes = []
        self.peak_resident_mb = 0
        self.stop_event = threading.Event()
        threading.Thread(target=self.enforce_memory_limit, daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self.stop_event.set()
        super().__exit__()

    def enforce_memory_limit(self) -> None:
        while not self.stop_event.wait(0.01):
            for node in list(self.nodes):
                process = node.process
                if process is None or process.poll() is not None:
                    continue
                resident_mb = read_resident_mb(process.pid)
                self.peak_resident_mb = max(self.peak_resident_mb, resident_mb)
                if resident_mb > MEMORY_LIMIT_MB:
                    self.killed_nodes.append(f"{node.role}:{node.port}")
                    process.kill()
                    process.wait()

    def wait_until_ready(self) -> None:
        for node in self.list_running_nodes("indexer") + self.list_running_nodes("searcher"):
            send_with_retries(node.port, "GET", "/_ready")
            require_success(
                node.port, ADMINISTRATOR, "GET", "/_cluster/health?wait_for_status=green&timeout=30s"
            )

    def get_port(self, role: str, index: int = 0) -> int:
        return [node.port for node in self.nodes if node.role == role][index]

    def create_key(
        self, name: str, pattern: str, privileges: list[str], **attributes: Any
    ) -> tuple[str, str]:
        """Returns the key's id and the value of its Authorization header."""
        roles = {name: {"indices": [{"names": [pattern], "privileges": privileges}]}}
        body = {"name": name, "role_descriptors": roles, **attributes}
        key = require_success(self.get_port("searcher"), ADMINISTRATOR, "POST", "/_security/api_key", body)
        return key["id"], f"ApiKey {key['encoded']}"

    def describe_memory(self) -> str:
        return f"peak {self.peak_resident_mb} MB, nodes killed at {MEMORY_LIMIT_MB} MB: {self.killed_nodes}"


def check_isolation(
    cases: list[Callable[..., Any]],
    privileges: list[str],
    indexer_count: int = 1,
    timeout: float = 30.0,
    **key_attributes: Any,
) -> tuple[bool, str, str]:
    """Runs each of `cases` on a new cluster, and returns the result for `run_check`.

    A case loads its data through the port that it is given, and returns the arguments of one request. A key with
    `privileges` on `acme-*` sends it, while another tenant searches. The case fails if a node exceeds its memory, if
    the request has no response within `timeout` seconds, or if a search of the other tenant fails or takes over 3 s.
    Names of cases on the command line select those cases.
    """
    failures = []
    for case in [case for case in cases if case.__name__ in sys.argv] or cases:
        with SecuredCluster(indexer_count=indexer_count) as cluster:
            port = cluster.get_port("searcher")
            _, acme = cluster.create_key("acme", "acme-*", privileges, **key_attributes)
            _, globex = cluster.create_key("globex", "globex-*", ["read", "write"])
            require_success(port, globex, "PUT", "/globex-logs/_doc/1?refresh=true", {"message": "a"})
            request, searches, stop_event = case(port), [], threading.Event()

            def send_searches() -> None:
                while not stop_event.wait(0.2):
                    searches.append(send_request(port, globex, "GET", "/globex-*/_search?q=a", timeout=10))

            thread = threading.Thread(target=send_searches)
            thread.start()
            # `json.loads` of a large body holds the interpreter lock for seconds, which would delay `send_searches`.
            response = send_request(port, acme, *request, timeout=timeout, max_parsed_bytes=1 << 20)
            time.sleep(2)
            stop_event.set()
            thread.join()
            failed_count = sum(
                search.status != 200 or search.end_time - search.start_time > 3 for search in searches
            )
            summary = f"{cluster.describe_memory()}, {failed_count} of {len(searches)} searches failed or took over 3 s"
            print(f"{case.__name__}: {describe_response(response)}; {summary}")
            if cluster.killed_nodes or response.status == 0 or failed_count:
                failures.append(f"{case.__name__} (status {response.status}, {summary})")
    expected = "each request is answered or refused, no node exceeds its memory, and another tenant's searches succeed"
    return not failures, expected, "; ".join(failures) or "as expected"


def create_indexes(port: int, index_count: int) -> None:
    """Creates `acme-0` and the following names, each with one document."""
    lines = (f'{{"index":{{"_index":"acme-{number}"}}}}\n{{"n":1}}\n' for number in range(index_count))
    require_success(port, ADMINISTRATOR, "POST", "/_bulk?refresh=true", "".join(lines).encode())


def run_check(check_behaviour: Callable[[], tuple[bool, Any, Any]]) -> None:
    """`check_behaviour` returns (is_correct, expected, actual)."""
    run_reproduction(lambda _: summarize_result(*check_behaviour()))
