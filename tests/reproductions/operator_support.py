"""Shared code of the reproductions for operational procedures: bucket access, an S3 proxy and `dunlin
verify`.
"""

import html
import http.client
import http.server
import os
import re
import signal
import subprocess
import threading
import time
import urllib.parse
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from local_cluster import LocalCluster, Node, Response, encode_bulk, send_request, send_with_retries


class Bucket:
    """The keys under `prefix` in the bucket of a blob service on loopback."""

    def __init__(self, port: int, prefix: str = "") -> None:
        self.port, self.prefix = port, prefix + "/" if prefix else ""
        self.url = f"http://127.0.0.1:{port}/dunlin/{prefix}".rstrip("/")

    def send_request(self, method: str, path: str, body: Any = None) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
        try:
            connection.request(method, path, body)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def list_keys(self, key_prefix: str = "") -> list[str]:
        keys = []
        while True:
            query = {
                "list-type": 2,
                "prefix": self.prefix + key_prefix,
                "start-after": keys[-1] if keys else "",
            }
            text = self.send_request("GET", "/dunlin?" + urllib.parse.urlencode(query))[1].decode()
            keys += map(html.unescape, re.findall("<Key>(.*?)</Key>", text))
            if "<IsTruncated>true" not in text:
                return [key.removeprefix(self.prefix) for key in keys]

    def get_object(self, key: str) -> bytes:
        status, body = self.send_request("GET", f"/dunlin/{self.prefix}{key}")
        return body if status == 200 else None

    def put_object(self, key: str, body: Any) -> None:
        assert self.send_request("PUT", f"/dunlin/{self.prefix}{key}", body)[0] == 200

    def delete_object(self, key: str) -> None:
        assert self.send_request("DELETE", f"/dunlin/{self.prefix}{key}")[0] == 204

    def delete_head_copies(self) -> None:
        """Leaves nothing from which an older version of a head could be repaired."""
        for key in self.list_keys("meta/head-copies/"):
            self.delete_object(key)

    def copy_to(self, target: "Bucket") -> None:
        for key in self.list_keys():
            if (body := self.get_object(key)) is not None:
                target.put_object(key, body)


def run_verify(store_url: str) -> tuple[int, str]:
    """Returns the exit status and the output of `dunlin verify`."""
    command = [os.environ["DUNLIN_BINARY"], "verify", f"--store={store_url}"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    return result.returncode, result.stdout + result.stderr


@dataclass
class VersionedNode(Node):
    """A node that runs `binary` instead of DUNLIN_BINARY, if it is set."""

    binary: str | None = None

    def start_process(self) -> None:
        with open(self.data_directory + ".log", "ab") as log_file:
            command = [self.binary or os.environ["DUNLIN_BINARY"], *self.arguments]
            self.process = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def read_log(self) -> str:
        with open(self.data_directory + ".log", errors="replace") as log_file:
            return log_file.read()


class ManualCluster(LocalCluster):
    """Starts only the blob service. The caller starts nodes on any store URL."""

    def __init__(self, profile: str = "none") -> None:
        super().__init__(0, 0, 0, profile)

    def start_node(
        self,
        role: str,
        store_url: str,
        port: int | None = None,
        binary: str | None = None,
        arguments: Sequence[str] = (),
    ) -> VersionedNode:
        port = port or self.store.port + 10 + 2 * len(self.nodes)
        directory = os.path.join(self.directory, f"{role}-{port}")
        node_arguments = ["node", f"--role={role}", f"--listen=127.0.0.1:{port}", f"--data-dir={directory}"]
        node_arguments += [f"--store={store_url}", "--disk-cache-mb=256", *arguments]
        node = VersionedNode(role, port, directory, node_arguments, binary=binary)
        self.nodes.append(node)
        node.start_process()
        return node

    def start_cluster(
        self, store_url: str, indexer_count: int = 1, binary: Any = None, arguments: Sequence[str] = ()
    ) -> list[VersionedNode]:
        """Returns a coordinator, a searcher and `indexer_count` indexers once the health is green."""
        roles = ["coordinator", "searcher"] + ["indexer"] * indexer_count
        nodes = [self.start_node(role, store_url, binary=binary, arguments=arguments) for role in roles]
        wait_until_green(nodes)
        return nodes

    def start_second_store(self, port: int) -> Any:
        directory = os.path.join(self.directory, f"store-{port}")
        arguments = ["blob-server", f"--listen=127.0.0.1:{port}", f"--data-dir={directory}", "--profile=none"]
        self.nodes.append(VersionedNode("store", port, directory, arguments))
        self.nodes[-1].start_process()
        send_with_retries(port, "GET", "/_admin/stats")
        return self.nodes[-1]


def wait_until_green(nodes: list[VersionedNode]) -> None:
    for node in nodes:
        if node.role != "coordinator":
            send_with_retries(node.port, "GET", "/_ready")
            health = send_with_retries(node.port, "GET", "/_cluster/health?wait_for_status=green&timeout=30s")
            assert health.status == 200, health


def start_nodes(nodes: list[VersionedNode]) -> None:
    for node in nodes:
        node.start_process()
    wait_until_green(nodes)


def stop_gracefully(nodes: list[VersionedNode]) -> None:
    """Sends SIGTERM to the indexers and searchers together, and then to the coordinators."""
    for is_coordinator in (False, True):
        group = [
            node for node in nodes if (node.role == "coordinator") == is_coordinator and node.is_running()
        ]
        for node in group:
            node.process.send_signal(signal.SIGTERM)
        for node in group:
            node.process.wait(timeout=60)


def write_documents(
    port: int, index_ids: list[tuple[str, str]], send: Callable[..., Any] = send_with_retries
) -> set[Any]:
    """Sends one bulk with an `index` action for each (index, id). Returns the pairs that were acknowledged."""
    lines = []
    for index, document_id in index_ids:
        lines += [{"index": {"_index": index, "_id": document_id}}, {"message": f"line {document_id}"}]
    response = send(port, "POST", "/_bulk", encode_bulk(lines))
    items = response.body["items"] if response.status == 200 else []
    return {pair for pair, item in zip(index_ids, items) if item["index"]["status"] in (200, 201)}


def search_documents(port: int, expression: str) -> tuple[Any, ...]:
    """Returns the response, and its (index, id) pairs or None if it is an error or partial."""
    path = f"/{expression}/_search?size=10000&_source=false&wait_for_writes=true"
    response = send_request(port, "GET", path, timeout=20.0)
    if response.status == 0:
        # The pooled connection may be one to a process that has been restarted.
        response = send_request(port, "GET", path, timeout=20.0)
    if response.status != 200 or response.body["_shards"]["failed"] or response.body["timed_out"]:
        return response, None
    return response, {(hit["_index"], hit["_id"]) for hit in response.body["hits"]["hits"]}


class StoreProxy:
    """An HTTP proxy from `port` to `target_port`.

    `intercept(method, path, headers, body)` may change `headers` and the bytearray `body`, and returns None to
    forward the request or (status, body) to answer it. `convert_header(name, value)` returns the value to send for a
    header of a response.
    """

    def __init__(
        self,
        port: int,
        target_port: int,
        intercept: Callable[..., Any] = lambda *_: None,
        convert_header: Callable[..., Any] = lambda _, value: value,
    ) -> None:
        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def handle_request(self) -> None:
                body = bytearray(self.rfile.read(int(self.headers.get("Content-Length", 0))))
                headers = {
                    name.lower(): value for name, value in self.headers.items() if name.lower() != "host"
                }
                if answer := intercept(self.command, self.path, headers, body):
                    status, content, response_headers = *answer, [("Content-Type", "application/xml")]
                else:
                    connection = http.client.HTTPConnection("127.0.0.1", target_port, timeout=60)
                    connection.request(self.command, self.path, body, headers)
                    response = connection.getresponse()
                    status, content, response_headers = (
                        response.status,
                        response.read(),
                        response.getheaders(),
                    )
                    connection.close()
                self.send_response_only(status)
                for name, value in response_headers:
                    if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                        self.send_header(name, convert_header(name.lower(), value))
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

            do_GET = do_PUT = do_POST = do_DELETE = handle_request

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_: object) -> None:
                """A node closes its connection whenever it drops a hedged request."""

        self.server = Server(("127.0.0.1", port), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()


def send_on_new_connection(
    port: int, method: str, path: str, body: Any = None, timeout: float = 20.0
) -> Response:
    """Repeats a request once if its pooled connection was to a process that has been restarted."""
    response = send_request(port, method, path, body, timeout=timeout)
    if response.status == 0 and response.end_time - response.start_time < 1:
        response = send_request(port, method, path, body, timeout=timeout)
    return response


def wait_until_erased(bucket: Bucket, port: int, text: str, timeout: float) -> Any:
    """Returns the keys of the objects that hold `text` uncompressed after `timeout` seconds, or [] once none does.

    Writes a line to another index every 5 s, so that its shard commits.
    """
    deadline = time.monotonic() + timeout
    while True:
        send_with_retries(port, "POST", "/logs/_doc", {"message": "another line"})
        time.sleep(5)
        keys = [key for key in bucket.list_keys() if text.encode() in (bucket.get_object(key) or b"")]
        if not keys or time.monotonic() > deadline:
            return keys
