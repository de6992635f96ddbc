"""Starts Dunlin processes on loopback, injects process faults, and sends HTTP requests.

Environment: DUNLIN_BINARY is the path of the `dunlin` binary. DUNLIN_BASE_PORT is the first of 100 free
ports.
"""

import http.client
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from dataclasses import dataclass, field
from typing import Any, Self

SESSION_HEADER = "X-Dunlin-Session"
DEFAULT_HEADERS = {"Content-Type": "application/json", "User-Agent": "dunlin-repro"}
THREAD_STATE = threading.local()


@dataclass
class Response:
    """`status` is 0 if no response arrived. The times are from `time.monotonic`."""

    status: int
    body: Any
    session_token: str | None
    start_time: float
    end_time: float


def send_request(
    port: int,
    method: str,
    path: str,
    body: Any = None,
    session_token: str | None = None,
    timeout: float = 12.0,
) -> Response:
    """Sends one request without a retry. A `body` that is neither bytes nor None is encoded as JSON."""
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
    headers = dict(DEFAULT_HEADERS)
    if session_token:
        headers[SESSION_HEADER] = session_token
    connections = THREAD_STATE.__dict__.setdefault("connections", {})
    key = (os.getpid(), port, timeout)
    connection = connections.pop(key, None) or http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    start_time = time.monotonic()
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        content = response.read()
    except (OSError, http.client.HTTPException) as error:
        connection.close()
        return Response(0, repr(error), None, start_time, time.monotonic())
    end_time = time.monotonic()
    connections[key] = connection
    try:
        content = json.loads(content)
    except ValueError:
        content = content.decode(errors="replace")
    return Response(response.status, content, response.getheader(SESSION_HEADER), start_time, end_time)


def send_with_retries(port: int, method: str, path: str, body: Any = None, timeout: float = 90.0) -> Response:
    """Repeats a request while it gets 429, 503 or no response, for up to `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        response = send_request(port, method, path, body, timeout=40.0)
        if response.status not in (0, 429, 503):
            return response
        if time.monotonic() > deadline:
            raise TimeoutError(f"{method} {path} on port {port} returned {response.status}: {response.body}")
        time.sleep(0.2)


def encode_bulk(lines: Any) -> bytes:
    return "".join(json.dumps(line) + "\n" for line in lines).encode()


def read_metrics(port: int) -> dict[str, Any]:
    """Returns the sum of the samples of each metric name."""
    response, totals = send_request(port, "GET", "/metrics", timeout=2.0), {}
    for line in response.body.splitlines() if response.status == 200 else []:
        if line and not line.startswith("#"):
            name = line.split("{")[0].split()[0]
            totals[name] = totals.get(name, 0) + float(line.split()[-1])
    return totals


@dataclass
class Node:
    role: str
    port: int
    data_directory: str
    arguments: list[str]
    core: int | None = None
    # A `subprocess.Popen`, or None while the node is stopped.
    process: Any = field(default=None, repr=False)

    def start_process(self) -> None:
        with open(self.data_directory + ".log", "ab") as log_file:
            command = [os.environ["DUNLIN_BINARY"], *self.arguments]
            if self.core is not None:
                command = ["taskset", "-c", str(self.core), *command]
            self.process = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def stop_process(self, signal_number: signal.Signals = signal.SIGKILL) -> None:
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait()
        self.process = None

    def erase_disk(self) -> None:
        shutil.rmtree(self.data_directory, ignore_errors=True)


class LocalCluster:
    """A context manager. `role_arguments` maps a role to extra flags of `dunlin node`."""

    def __init__(
        self,
        indexer_count: int = 1,
        searcher_count: int = 1,
        coordinator_count: int = 1,
        profile: str = "none",
        role_arguments: dict[str, Any] | None = None,
    ) -> None:
        self.node_counts = {
            "coordinator": coordinator_count,
            "indexer": indexer_count,
            "searcher": searcher_count,
        }
        self.role_arguments = role_arguments or {}
        self.directory = tempfile.mkdtemp(prefix="dunlin-repro-")
        port, directory = (
            int(os.environ.get("DUNLIN_BASE_PORT", "26000")),
            os.path.join(self.directory, "store"),
        )
        arguments = [
            "blob-server",
            f"--listen=127.0.0.1:{port}",
            f"--data-dir={directory}",
            f"--profile={profile}",
        ]
        self.store = Node("store", port, directory, arguments)
        self.nodes: list[Any] = []

    def __enter__(self) -> Self:
        try:
            self.store.start_process()
            send_with_retries(self.store.port, "GET", "/_admin/stats")
            for role, node_count in self.node_counts.items():
                for _ in range(node_count):
                    self.create_node(role).start_process()
            self.wait_until_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for node in [*self.nodes, self.store]:
            node.stop_process()
        shutil.rmtree(self.directory, ignore_errors=True)

    def create_node(self, role: str) -> Any:
        """Returns a node that is not started yet."""
        port = self.store.port + 2 + 2 * len(self.nodes)
        directory = os.path.join(self.directory, f"{role}-{port}")
        arguments = ["node", f"--role={role}", f"--listen=127.0.0.1:{port}", f"--data-dir={directory}"]
        arguments += [
            f"--store=http://127.0.0.1:{self.store.port}/dunlin",
            *self.role_arguments.get(role, []),
        ]
        # A searcher with one core distributes a search of over 300,000 rows.
        cores = sorted(os.sched_getaffinity(0))
        core = cores[port // 2 % len(cores)] if role == "searcher" else None
        self.nodes.append(Node(role, port, directory, arguments, core))
        return self.nodes[-1]

    def list_running_nodes(self, role: str) -> list[Any]:
        return [node for node in self.nodes if node.role == role and node.is_running()]

    def wait_until_ready(self) -> None:
        for node in self.list_running_nodes("indexer") + self.list_running_nodes("searcher"):
            send_with_retries(node.port, "GET", "/_ready")
            send_with_retries(node.port, "GET", "/_cluster/health?wait_for_status=green&timeout=30s")

    def set_store_faults(self, faults: dict[str, Any]) -> None:
        send_with_retries(self.store.port, "PUT", "/_admin/faults", faults)
