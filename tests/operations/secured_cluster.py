"""A cluster as an operator runs it: one `dunlin node` per process, with a cluster secret and HTTPS."""

import http.client
import json
import os
import random
import re
import secrets
import signal
import ssl
import subprocess
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self, TypeVar

REPOSITORY = Path(__file__).resolve().parents[2]
DUNLIN_BINARY = Path(os.environ.get("DUNLIN_BINARY", REPOSITORY / "target/debug/dunlin"))
# Far above any expected duration, so that a loaded machine fails no test.
TIMEOUT_SECONDS = 120
FIRST_PORT = 21_000

Result = TypeVar("Result")


def wait_until(check: Callable[[], Result | None], description: str) -> Result:
    """Returns the first true result of `check`. A connection error counts as false."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            if result := check():
                return result
        except ConnectionError:
            pass
        time.sleep(0.1)
    raise TimeoutError(f"waited {TIMEOUT_SECONDS} s until {description}")


def format_bulk(*lines: object) -> str:
    return "".join(json.dumps(line) + "\n" for line in lines)


@dataclass
class Response:
    status: int
    body: bytes

    def parse_json(self) -> Any:
        assert self.status in (200, 201), (self.status, self.body[:1_000])
        return json.loads(self.body)


class Client:
    """One keep-alive connection, for one thread. It never retries."""

    def __init__(self, address: str, authorization: str = "", context: ssl.SSLContext | None = None) -> None:
        self.headers = {"Authorization": authorization} if authorization else {}
        self.connection = (
            http.client.HTTPSConnection(address, timeout=TIMEOUT_SECONDS, context=context)
            if context
            else http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
        )

    def send_request(
        self, request_line: str, body: object = b"", headers: Mapping[str, str] = {}
    ) -> Response:
        text = body if isinstance(body, str | bytes) else json.dumps(body)
        method, path = request_line.split(" ", 1)
        try:
            encoded = text.encode() if isinstance(text, str) else text
            self.connection.request(method, path, encoded, {**self.headers, **headers})
            response = self.connection.getresponse()
            return Response(response.status, response.read())
        except OSError:
            self.connection.close()
            raise

    def wait_for_success(self, request_line: str) -> None:
        wait_until(lambda: self.send_request(request_line).status == 200, f"{request_line} succeeds")

    def fetch_json(self, request_line: str, body: object = b"") -> Any:
        return self.send_request(request_line, body).parse_json()


@dataclass(eq=False)
class Node:
    role: str
    address: str
    process: subprocess.Popen[bytes]
    log_path: Path

    def is_ready(self) -> bool:
        assert self.process.poll() is None, self.log_path.read_text()
        path = "/_admin/stats" if self.role == "blob" else "/_ready"
        return Client(self.address).send_request(f"GET {path}").status == 200

    def pause_process(self) -> None:
        """Returns once every thread has stopped. Until one thread receives SIGSTOP, the others still answer requests."""
        self.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)

    def read_metric(self, name: str) -> float:
        """The sum over all labels."""
        text = Client(self.address).send_request("GET /metrics").body.decode()
        return sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.MULTILINE)))

    def read_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def read_peak_memory_mb(self) -> int:
        return int(Path(f"/proc/{self.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


@dataclass
class Cluster:
    """It has a loopback address of its own, so its fixed ports are free. Leaving `with` kills every process."""

    directory: Path
    is_secured: bool = True
    # If false, no certificate is created, so `openssl` is not needed and the API is plain HTTP.
    has_certificate: bool = True
    host: str = field(default_factory=lambda: f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1")
    secret: str = field(default_factory=secrets.token_hex)
    store_url: str = ""
    variables: dict[str, str] = field(default_factory=dict)
    nodes: list[Node] = field(default_factory=list)
    context: ssl.SSLContext | None = None

    def __enter__(self) -> Self:
        self.directory.mkdir(parents=True, exist_ok=True)
        if not self.has_certificate:
            return self
        command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=dunlin"]
        command += ["-addext", f"subjectAltName=IP:{self.host}", "-addext", "basicConstraints=CA:FALSE"]
        command += ["-keyout", "key.pem", "-out", "certificate.pem"]
        subprocess.run(command, cwd=self.directory, check=True, capture_output=True)
        self.context = ssl.create_default_context(cafile=self.directory / "certificate.pem")
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_nodes(self.nodes, signal.SIGKILL)

    def spawn_process(self, role: str, create_command: Callable[[str, Path], Sequence[str | Path]]) -> Node:
        """`create_command` gets the process's listen address and its data directory."""
        name = f"{role}-{len(self.nodes)}"
        address, log_path = f"{self.host}:{FIRST_PORT + 10 * len(self.nodes)}", self.directory / f"{name}.log"
        command, variables = create_command(address, self.directory / name), self.create_variables(role)
        with log_path.open("w") as log:
            process = subprocess.Popen(command, cwd=self.directory, env=variables, stdout=log, stderr=log)
        self.nodes.append(Node(role, address, process, log_path))
        return self.nodes[-1]

    def create_variables(self, role: str) -> dict[str, str]:
        variables = {"PATH": os.environ["PATH"], "DUNLIN_STORE": self.store_url, **self.variables}
        if self.is_secured and role != "blob":
            variables["DUNLIN_CLUSTER_SECRET"] = self.secret
            if self.has_certificate:
                variables |= {"DUNLIN_TLS_CERT": "certificate.pem", "DUNLIN_TLS_KEY": "key.pem"}
        return variables

    def start_blob_service(self, profile: str = "none") -> Node:
        command = [str(DUNLIN_BINARY), "blob-server", "--profile", profile]
        node = self.spawn_process(
            "blob", lambda address, path: [*command, "--listen", address, "--data-dir", path]
        )
        wait_until(node.is_ready, "the blob service is ready")
        self.store_url = f"http://{node.address}/dunlin"
        return node

    def spawn_node(self, role: str, launcher: Sequence[str] = ()) -> Node:
        """`launcher` is a command that runs the node, such as `taskset`."""
        command = [*launcher, str(DUNLIN_BINARY), "node", "--role", role]
        return self.spawn_process(
            role, lambda address, path: [*command, "--listen", address, "--data-dir", path]
        )

    def start_nodes(self, *roles: str, launcher: Sequence[str] = ()) -> list[Node]:
        nodes = [self.spawn_node(role, launcher) for role in roles]
        for node in nodes:
            wait_until(node.is_ready, f"{node.log_path} is ready")
        return nodes

    def stop_nodes(self, nodes: Sequence[Node], signal_number: int = signal.SIGTERM) -> list[int]:
        """Returns the exit statuses."""
        for node in nodes:
            node.process.send_signal(signal_number)
        return [node.process.wait(TIMEOUT_SECONDS) for node in nodes]

    def create_client(self, node: Node, authorization: str = "") -> Client:
        """It presents the cluster secret unless `authorization` is given."""
        if not self.is_secured:
            return Client(node.address)
        return Client(node.address, authorization or f"Bearer {self.secret}", self.context)

    def create_key(self, node: Node, pattern: str, limits: Mapping[str, int] = {}) -> str:
        """Returns the `Authorization` header of a new key with every privilege on `pattern`."""
        roles = {"role": {"indices": [{"names": pattern.split(","), "privileges": ["all"]}]}}
        body = {"name": pattern, "role_descriptors": roles, "limits": limits}
        return f"ApiKey {self.create_client(node).fetch_json('POST /_security/api_key', body)['encoded']}"

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command, variables = [str(DUNLIN_BINARY), *arguments], self.create_variables("command")
        return subprocess.run(command, env=variables, check=False, capture_output=True, text=True)

    def verify_store(self) -> subprocess.CompletedProcess[str]:
        return self.run_command("verify")
