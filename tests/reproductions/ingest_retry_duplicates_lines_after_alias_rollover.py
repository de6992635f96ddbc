"""`dunlin ingest` never duplicates a line on a retry, also if `--index` is an alias (L4).

Trigger: the response to a bulk is lost, and the alias gets another write index before the retry.
With --control the response is lost too, but the alias keeps its write index.
"""

# Duration: 5 s

import http.client
import http.server
import subprocess
import threading
from collections.abc import Callable

from clients_support import count_documents, create_command, get_api_port
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

LINE_COUNT = 100


def start_proxy(
    target_port: int, response_loss: threading.Event, handle_lost_response: Callable[[], None]
) -> int:
    """Returns the port of a proxy that closes the connection in place of the first acknowledgement of a line."""

    class ProxyHandler(http.server.BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            connection = http.client.HTTPConnection("127.0.0.1", target_port, timeout=30)
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            content = response.read()
            if b'"status":201' in content and not response_loss.is_set():
                response_loss.set()
                handle_lost_response()
                return
            self.send_response_only(response.status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = forward_request

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


def check_behaviour(is_control: bool) -> tuple[object, object]:
    with LocalCluster() as cluster:
        port = get_api_port(cluster)

        def set_write_index(write_index: str) -> None:
            actions = [
                {"add": {"index": index, "alias": "app", "is_write_index": index == write_index}}
                for index in ("app-1", "app-2")
            ]
            response = send_with_retries(port, "POST", "/_aliases", {"actions": actions})
            assert response.status == 200, response.body

        for index in ("app-1", "app-2"):
            send_with_retries(port, "PUT", f"/{index}")
        set_write_index("app-1")
        response_loss = threading.Event()
        proxy_port = start_proxy(
            port, response_loss, lambda: set_write_index("app-1" if is_control else "app-2")
        )
        result = subprocess.run(
            create_command(proxy_port, "ingest", "-", "--index=app"),
            input="".join(f"line {number}\n" for number in range(LINE_COUNT)),
            capture_output=True,
            text=True,
            timeout=120,
            check=False,
        )
        print(result.stdout, result.stderr)
        assert response_loss.is_set(), "the proxy failed no request"
        actual = {"exit_status": result.returncode, "stored_count": count_documents(port, "app")}
    return {"exit_status": 0, "stored_count": LINE_COUNT}, actual


run_script(check_behaviour)
