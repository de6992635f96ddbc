"""An indexer leaves a log prefix that refuses uploads, so that it can still be replaced.

Trigger: a proxy answers each PUT to one log prefix with 503 `SlowDown`, and the owner is killed 20 s
later. In the control the proxy refuses the prefix's reads too.
"""

# Duration: 70 s

import http.client
import http.server
import threading
import time
from collections.abc import Callable
from typing import Any

from known_support import KnownCluster, require_success, send_http
from script_support import run_script

RECOVERY_SECONDS = 40
SLOW_DOWN_BODY = b"<Error><Code>SlowDown</Code></Error>"


def start_store_proxy(port: int, store_port: int, is_refused: Callable[..., Any]) -> None:
    """`is_refused(method, path)` selects the requests that get 503."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def handle_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, content, headers = 503, SLOW_DOWN_BODY, []
            if not is_refused(self.command, self.path):
                connection = http.client.HTTPConnection("127.0.0.1", store_port, timeout=60)
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                status, content, headers = response.status, response.read(), response.getheaders()
                connection.close()
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_PUT = do_POST = do_DELETE = handle_request

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

        def handle_error(self, *_: object) -> None:
            """A node closes its connection whenever it drops a hedged request."""

    threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    cluster, refused_prefixes, log_prefixes = KnownCluster(), [], []
    proxy_port = cluster.store.port + 99

    def is_refused(method: str, path: str) -> bool:
        if method == "PUT" and path.startswith("/dunlin/log-"):
            log_prefixes.append(path.split("/")[2])
        return (is_control or method == "PUT") and any(f"/{prefix}/" in path for prefix in refused_prefixes)

    start_store_proxy(proxy_port, cluster.store.port, is_refused)
    with cluster:
        port, owner = cluster.get_node("searcher").port, cluster.get_node("indexer")
        owner.stop_process()
        owner.arguments = [
            text.replace(f":{cluster.store.port}/", f":{proxy_port}/") for text in owner.arguments
        ]
        owner.start_process()
        cluster.wait_until_ready()
        require_success(port, "PUT", "/logs/_doc/1", {"message": "a"})
        refused_prefixes.append(log_prefixes[-1])
        responses, end_time = [], time.monotonic() + 20
        while time.monotonic() < end_time:
            responses.append(send_http(port, "POST", "/logs/_doc", {"message": "b"}))
            time.sleep(0.1)
        slowest_seconds = max(response.end_time - response.start_time for response in responses)
        print(
            f"{sum(response.status != 201 for response in responses)} of {len(responses)} writes failed; slowest {slowest_seconds:.2f} s"
        )
        owner.stop_process()
        owner.start_process()
        start_time = time.monotonic()
        while (status := send_http(port, "GET", "/logs/_doc/1").status) != 200:
            if time.monotonic() - start_time > RECOVERY_SECONDS:
                break
            time.sleep(0.2)
        print(
            f"a get returned {status} after {time.monotonic() - start_time:.1f} s; the indexer runs: {owner.is_running()}"
        )
        refused_prefixes.clear()
        require_success(port, "GET", "/logs/_doc/1")
        return {"get_status": 200}, {"get_status": status}


if __name__ == "__main__":
    run_script(check_behaviour)
