"""An HTTP proxy that inverts one bit in some uploads, and changes no header, so that signatures stay valid."""

import http.client
import http.server
import re
import threading
from collections import Counter
from typing import Self

# Of the uploads of each kind, the first and then one in this many is corrupted.
CORRUPTION_INTERVAL = 3
KIND_PATTERN = re.compile(r"/(log-|data-|meta/shards/|meta/coordinator|usage/)|(partNumber)=")


class CorruptingProxy:
    def __init__(self, target_address: str) -> None:
        self.lock = threading.Lock()
        self.upload_counts: Counter[str] = Counter()
        # The kind of each corrupted upload, and the status with which the store answered it.
        self.outcomes: set[tuple[str, int]] = set()
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def forward_request(self) -> None:
                body = bytearray(self.rfile.read(int(self.headers.get("Content-Length", 0))))
                kind = proxy.select_upload(self.path) if self.command == "PUT" and body else None
                if kind:
                    body[len(body) // 3] ^= 1
                connection = http.client.HTTPConnection(target_address, timeout=60)
                connection.request(self.command, self.path, bytes(body), dict(self.headers))
                response = connection.getresponse()
                content = response.read()
                connection.close()
                if kind:
                    proxy.outcomes.add((kind, response.status))
                self.send_response_only(response.status)
                for name, value in response.getheaders():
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

    def select_upload(self, path: str) -> str | None:
        """Returns the kind of the upload if it is to be corrupted."""
        if not (match := KIND_PATTERN.search(path)):
            return None
        kind = match[1] or match[2]
        with self.lock:
            self.upload_counts[kind] += 1
            return kind if self.upload_counts[kind] % CORRUPTION_INTERVAL == 1 else None
