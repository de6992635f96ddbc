"""Shared code of the scripts that need an HTTP client with credentials, or network faults."""

import http.client
import json
import os
import socket
import subprocess
import time
from typing import Any, Self

from local_cluster import LocalCluster, Node, Response, encode_bulk

CLUSTER_SECRET = "0123456789abcdef0123456789abcdef"


def send_http(
    port: int, method: str, path: str, body: Any = None, headers: Any = None, timeout: float = 40.0
) -> Response:
    """Sends one request on a new connection. A header whose value is None is omitted."""
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
    all_headers = {"Content-Type": "application/json", "User-Agent": "dunlin-repro"}
    if os.environ.get("DUNLIN_CLUSTER_SECRET"):
        all_headers["Authorization"] = "Bearer " + os.environ["DUNLIN_CLUSTER_SECRET"]
    all_headers = {
        name: value for name, value in {**all_headers, **(headers or {})}.items() if value is not None
    }
    connection, start_time = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout), time.monotonic()
    try:
        connection.request(method, path, body, all_headers)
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
    return Response(response.status, content, None, start_time, end_time)


def send_until_answered(
    port: int, method: str, path: str, body: Any = None, headers: Any = None, timeout: float = 90.0
) -> Response:
    """Repeats a request while it gets 408, 429, 503 or no response, for up to `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while (response := send_http(port, method, path, body, headers)).status in (0, 408, 429, 503):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{method} {path} on port {port} returned {response.status}: {response.body}")
        time.sleep(0.2)
    return response


def require_success(port: int, method: str, path: str, body: Any = None, headers: Any = None) -> Any:
    """Returns the body of the response, or raises if its status is not 2xx."""
    response = send_until_answered(port, method, path, body, headers)
    if response.status // 100 != 2:
        raise RuntimeError(f"{method} {path}: expected 2xx, actual {response.status}: {response.body}")
    return response.body


def index_documents(port: int, index: str, documents: dict[Any, Any]) -> None:
    """Stores `documents`, a map from id to source, and makes them searchable."""
    lines = [line for id, source in documents.items() for line in ({"index": {"_id": str(id)}}, source)]
    body = require_success(port, "POST", f"/{index}/_bulk?refresh=true", encode_bulk(lines))
    if body["errors"]:
        raise RuntimeError(f"a bulk to {index} has item errors: {str(body)[:500]}")


def load_numbered_documents(port: int, index: str, document_count: int, bulk_size: int = 50_000) -> None:
    """Creates the ids 0 to `document_count` - 1, each with the source {"n": 0}."""
    for start in range(0, document_count, bulk_size):
        ids = range(start, min(start + bulk_size, document_count))
        body = b"".join(b'{"create":{"_id":"%d"}}\n{"n":0}\n' % id for id in ids)
        require_success(port, "POST", f"/{index}/_bulk?filter_path=errors", body)


def search_ids(port: int, index: str, body: Any) -> list[Any]:
    return [hit["_id"] for hit in require_success(port, "POST", f"/{index}/_search", body)["hits"]["hits"]]


def count_documents(port: int, index: str, query: dict[str, Any] | None = None) -> int:
    body = {"query": query or {"match_all": {}}, "size": 0, "track_total_hits": True}
    return require_success(port, "POST", f"/{index}/_search?wait_for_writes=true", body)["hits"]["total"][
        "value"
    ]


def create_api_key(
    port: int, privileges: list[str], limits: dict[str, Any] | None = None
) -> tuple[str, dict[str, Any]]:
    """Returns the key's id and its `Authorization` header."""
    roles = {"role": {"indices": [{"names": ["*"], "privileges": privileges}]}}
    body = {"name": "shipper", "role_descriptors": roles, "limits": limits or {}}
    key = require_success(port, "POST", "/_security/api_key", body)
    return key["id"], {"Authorization": "ApiKey " + key["encoded"]}


class GroupNode(Node):
    """Runs with its port as its group id if `has_group_id`, so that nftables can identify its connections."""

    has_group_id = False
    binary_variable = "DUNLIN_BINARY"
    command_prefix = ()

    def start_process(self) -> None:
        with open(self.data_directory + ".log", "ab") as log_file:
            command = [*self.command_prefix, os.environ[self.binary_variable], *self.arguments]
            group = self.port if self.has_group_id else None
            self.process = subprocess.Popen(command, stdout=log_file, stderr=log_file, group=group)

    def read_log(self) -> Any:
        with open(self.data_directory + ".log", errors="replace") as log_file:
            return log_file.read()

    def read_peak_memory_mb(self) -> int:
        with open(f"/proc/{self.process.pid}/status") as status_file:
            return next(int(line.split()[1]) for line in status_file if line.startswith("VmHWM")) // 1024


class KnownCluster(LocalCluster):
    """`has_network_faults` needs root and nft, in a network namespace that has only loopback."""

    def __init__(
        self,
        has_secret: bool = False,
        has_network_faults: bool = False,
        binary_variable: str = "DUNLIN_BINARY",
        **options: Any,
    ) -> None:
        super().__init__(**options)
        self.has_network_faults, self.binary_variable = has_network_faults, binary_variable
        if has_secret:
            os.environ["DUNLIN_CLUSTER_SECRET"] = CLUSTER_SECRET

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
        self.nodes[-1] = node = GroupNode(role, node.port, node.data_directory, node.arguments)
        node.has_group_id, node.binary_variable = self.has_network_faults, self.binary_variable
        return node

    def get_node(self, role: str) -> GroupNode:
        return self.list_running_nodes(role)[0]

    def wait_until_ready(self) -> None:
        for node in self.list_running_nodes("indexer") + self.list_running_nodes("searcher"):
            send_until_answered(node.port, "GET", "/_ready")
            send_until_answered(node.port, "GET", "/_cluster/health?wait_for_status=green&timeout=30s")

    def set_store_faults(self, faults: dict[str, Any]) -> None:
        require_success(self.store.port, "PUT", "/_admin/faults", faults)

    def cut_links(self, links: list[Any], replaces_rules: bool = False) -> None:
        """Drops the connections that `source` opens to `target`, for each pair in `links`.

        With `replaces_rules`, the same nftables transaction allows new connections on every other link.
        """
        if [name for _, name in socket.if_nameindex() if name.startswith(("e", "w", "docker", "veth"))]:
            raise RuntimeError("cut_links must run in a network namespace that has only loopback")
        pairs = [(source.port, target.port + (target is not self.store)) for source, target in links]
        rules = [f"meta skgid {group} tcp dport {port} ct mark set 1" for group, port in pairs] + [
            "ct mark 1 drop"
        ]
        script = (
            ("flush table ip cut\n" if replaces_rules else "")
            + "table ip cut {\nchain output {\ntype filter hook output priority 0;\n"
            + "\n".join(rules)
            + "\n}\n}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)

    def restore_links(self) -> None:
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)


def select_differences(
    expected: dict[str, Any], actual: dict[str, Any]
) -> tuple[dict[str, Any], dict[str, Any]]:
    """Prints each case of the two maps, and returns them without the cases in which they are equal."""
    for name, expected_value in expected.items():
        verdict = "equal" if expected_value == actual[name] else "DIFFERENT"
        print(f"{verdict}: {name}: expected {expected_value}, actual {actual[name]}")
    names = [name for name in expected if expected[name] != actual[name]]
    return {name: expected[name] for name in names}, {name: actual[name] for name in names}
