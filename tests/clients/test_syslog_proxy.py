"""rsyslog and syslog-ng, configured as in docs/clients.md, lose no line behind an HTTP proxy that sets `User-Agent`."""

import base64
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPConnection, IncompleteRead
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import urlsplit

import pytest
from conftest import DevCluster, send_json, start_cluster
from shippers import DAEMON_NAMES, start_shipper

DELIVERY_TIMEOUT_SECONDS = 60


@contextmanager
def start_proxy(upstream_url: str, authorization: str = "") -> Iterator[tuple[str, list[int]]]:
    """Yields the proxy's URL and the statuses that it has forwarded."""
    statuses: list[int] = []
    added_headers = {"User-Agent": "proxy/1.0"} | ({"Authorization": authorization} if authorization else {})

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            upstream = HTTPConnection(urlsplit(upstream_url).netloc)
            upstream.request(self.command, self.path, body, dict(self.headers) | added_headers)
            try:
                response = upstream.getresponse()
                content, missing_length = response.read(), 0
            except IncompleteRead as error:
                content, missing_length = error.partial, 1
            except ConnectionError:
                self.send_error(502)
                return
            statuses.append(response.status)
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(content) + missing_length))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = forward_request

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", statuses
        finally:
            server.shutdown()


def list_messages(url: str, index: str) -> set[str]:
    try:
        response = send_json("POST", f"{url}/{index}/_search?size=100&wait_for_writes=true", {})
    except HTTPError as error:
        if error.code != 404:
            raise
        return set()
    return {hit["_source"]["message"] for hit in response["hits"]["hits"]}


@pytest.mark.parametrize("name", DAEMON_NAMES)
def test_invalid_line_is_stored_behind_a_proxy(cluster: DevCluster, name: str, tmp_path: Path) -> None:
    with start_proxy(cluster.url) as (proxy_url, _), start_shipper(name, proxy_url, tmp_path) as shipper:
        # The field's type makes each line an item error, which neither daemon reads.
        mapping = {"properties": {"level": {"type": "long", "ignore_malformed": False}}}
        send_json("PUT", f"{cluster.url}/logs-{name}", {"mappings": mapping})
        shipper.write_lines(["first line", "second line"])
        deadline = time.monotonic() + DELIVERY_TIMEOUT_SECONDS
        while len(messages := list_messages(cluster.url, f"logs-{name}")) < 2:
            assert time.monotonic() < deadline, shipper.read_log()
            time.sleep(0.2)
    send_json("DELETE", f"{cluster.url}/logs-{name}", {})
    assert all('"@timestamp"' in message for message in messages), messages
    assert {text for text in ["first", "second"] for message in messages if text in message} == {
        "first",
        "second",
    }


def test_rsyslog_repeats_a_refused_batch_behind_a_proxy(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    secret = "proxy-test-cluster-secret-0123456789"
    monkeypatch.setenv("DUNLIN_CLUSTER_SECRET", secret)
    credentials = "Basic " + base64.b64encode(f"admin:{secret}".encode()).decode()
    with start_cluster(tmp_path / "dev") as cluster, start_proxy(cluster.url, credentials) as (admin_url, _):
        role = {"indices": [{"names": ["logs-*"], "privileges": ["create_doc"]}]}
        body = {
            "name": "slow",
            "role_descriptors": {"slow": role},
            "limits": {"write_bytes_per_second": 2000},
        }
        key = send_json("POST", f"{admin_url}/_security/api_key", body)["encoded"]
        with (
            start_proxy(cluster.url, f"ApiKey {key}") as (proxy_url, statuses),
            start_shipper("rsyslog", proxy_url, tmp_path) as shipper,
        ):
            lines: list[str] = []
            deadline = time.monotonic() + DELIVERY_TIMEOUT_SECONDS
            while 429 not in statuses:
                assert len(lines) < 50, statuses
                lines.append(f"line {len(lines)} " + "x" * 4000)
                shipper.write_lines(lines[-1:])
                time.sleep(0.5)
            while list_messages(admin_url, "logs-rsyslog") != set(lines):
                assert time.monotonic() < deadline, shipper.read_log()
                time.sleep(0.2)
