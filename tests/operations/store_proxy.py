"""An HTTP proxy in front of a store. A subclass overrides `handle_request`."""

import http.client
import http.server
import threading
from contextlib import closing
from typing import Self

# The status, the headers and the body.
ProxyResponse = tuple[int, dict[str, str], bytes]


class StoreProxy:
    def __init__(self, target_address: str) -> None:
        self.target_address = target_address
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def forward_request(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, headers, content = proxy.handle_request(
                    self.command, self.path, dict(self.headers), body
                )
                self.send_response_only(status)
                for name, value in headers.items():
                    if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                        self.send_header(name, value)
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

            do_GET = do_PUT = do_POST = do_DELETE = forward_request

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_: object) -> None:
                """A node closes its connection whenever it drops a hedged request."""

        host = target_address.partition(":")[0]
        self.server = Server((host, 0), Handler)
        self.url = f"http://{host}:{self.server.server_port}"

    def __enter__(self) -> Self:
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.server.shutdown()
        self.server.server_close()

    def handle_request(self, method: str, path: str, headers: dict[str, str], body: bytes) -> ProxyResponse:
        with closing(http.client.HTTPConnection(self.target_address, timeout=60)) as connection:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, dict(response.getheaders()), response.read()
