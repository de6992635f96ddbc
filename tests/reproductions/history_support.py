"""A local cluster with network faults, and an HTTP client with credentials. Run inside a network namespace.

Each node runs with its own group id, so that nftables can identify the connections that it opens.
"""

import base64
import http.client
import json
import os
import signal
import socket
import subprocess
import threading
import time
from typing import Any, Self

from local_cluster import SESSION_HEADER, LocalCluster, Node, Response


def send_http(
    port: int,
    method: str,
    path: str,
    body: Any = None,
    session_token: str | None = None,
    timeout: float = 20.0,
    authorization: str | None = None,
) -> Response:
    """Sends one request without a retry. `status` is -1 if the connection was refused, so nothing was sent."""
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
    headers = {"Content-Type": "application/json", "User-Agent": "dunlin-repro"}
    if session_token:
        headers[SESSION_HEADER] = session_token
    if authorization or os.environ.get("DUNLIN_CLUSTER_SECRET"):
        headers["Authorization"] = authorization or "Bearer " + os.environ["DUNLIN_CLUSTER_SECRET"]
    start_time = time.monotonic()
    # A new connection for each request, since a connection carries a session of its own.
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.connect()
    except OSError as error:
        return Response(-1, repr(error), None, start_time, time.monotonic())
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        content = response.read()
    except (OSError, http.client.HTTPException) as error:
        return Response(0, repr(error), None, start_time, time.monotonic())
    finally:
        connection.close()
    end_time = time.monotonic()
    try:
        content = json.loads(content)
    except ValueError:
        content = content.decode(errors="replace")
    return Response(response.status, content, response.getheader(SESSION_HEADER), start_time, end_time)


def send_until_answered(
    port: int, method: str, path: str, body: Any = None, timeout: float = 90.0
) -> Response:
    """Repeats a request while it gets 429, 503 or no response, for up to `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        response = send_http(port, method, path, body, timeout=40.0)
        if response.status not in (-1, 0, 408, 429, 503):
            return response
        if time.monotonic() > deadline:
            raise TimeoutError(f"{method} {path} on port {port} returned {response.status}: {response.body}")
        time.sleep(0.2)


def decode_session_token(token: Any) -> Any:
    """Returns the sequence number of each shard that `token` lists."""
    text = (token or "").split(".")[-1]
    content, numbers, number, shift = base64.urlsafe_b64decode(text + "==")[6:-4], [], 0, 0
    for byte in content:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            numbers.append(number)
            number, shift = 0, 0
    return dict(zip(numbers[1::2], numbers[2::2]))


class GroupNode(Node):
    def start_process(self) -> None:
        with open(self.data_directory + ".log", "ab") as log_file:
            command = [os.environ["DUNLIN_BINARY"], *self.arguments]
            if self.core is not None:
                command = ["taskset", "-c", str(self.core), *command]
            self.process = subprocess.Popen(command, stdout=log_file, stderr=log_file, group=self.port)

    def pause_process(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    def resume_process(self) -> None:
        self.process.send_signal(signal.SIGCONT)


class FaultCluster(LocalCluster):
    """`cut_links` needs root and nft, and refuses to run in a namespace that has an interface besides loopback."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.table_count = 0
        self.lock = threading.Lock()

    def __enter__(self) -> Self:
        try:
            self.store.start_process()
            send_until_answered(self.store.port, "GET", "/_admin/stats")
            for role, node_count in self.node_counts.items():
                for _ in range(node_count):
                    self.create_node(role).start_process()
            self.wait_until_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def create_node(self, role: str) -> GroupNode:
        node = super().create_node(role)
        self.nodes[-1] = GroupNode(role, node.port, node.data_directory, node.arguments, node.core)
        return self.nodes[-1]

    def wait_until_ready(self) -> None:
        for node in self.list_running_nodes("indexer") + self.list_running_nodes("searcher"):
            send_until_answered(node.port, "GET", "/_ready")
            send_until_answered(node.port, "GET", "/_cluster/health?wait_for_status=green&timeout=30s")

    def set_store_faults(self, faults: dict[str, Any]) -> None:
        send_until_answered(self.store.port, "PUT", "/_admin/faults", faults)

    def cut_links(self, links: list[Any], action: str = "drop") -> str:
        """Blocks the connections that `source` opens to `target`, for each pair in `links`. Returns a table name.

        `action` is "drop", "drop replies", "reject with tcp reset" or "delay". "delay" drops packets until the process
        closes the socket, after which the kernel delivers the queued bytes, since that socket has no group id.
        """
        if [name for _, name in socket.if_nameindex() if name.startswith(("e", "w", "docker", "veth"))]:
            raise RuntimeError("cut_links must run in a network namespace that has only loopback")
        with self.lock:
            self.table_count += 1
            mark, table = self.table_count, f"cut{self.table_count}"
        port_pairs = [(source.port, target.port + (target is not self.store)) for source, target in links]
        statement = {
            "drop": f"ct mark set {mark}",
            "drop replies": f"ct mark set {mark}",
            "delay": "drop",
        }.get(action, action)
        rules = [f"meta skgid {group} tcp dport {port} {statement}" for group, port in port_pairs]
        if action == "drop":
            rules.append(f"ct mark {mark} drop")
        elif action == "drop replies":
            rules += [f"ct mark {mark} tcp sport {port} drop" for port in {port for _, port in port_pairs}]
        script = f"table ip {table} {{\nchain output {{\ntype filter hook output priority 0;\n"
        subprocess.run(
            ["nft", "-f", "-"], input=(script + "\n".join(rules) + "\n}\n}\n").encode(), check=True
        )
        return table

    def restore_links(self, table: str) -> None:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)
