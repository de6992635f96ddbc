"""`GET /` has what the Java client requires, and `dunlin search` handles unusual times, strings and responses.

Triggers: `--since` with a time of day, half of a surrogate pair in `--csv`, and a proxy that truncates one response.
The control has none of them.
"""

import json
import os
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

from known_support import KnownCluster, index_documents, require_success, select_differences
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    lengths = iter([] if is_control else [50])

    class TruncatingProxy(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(
                json.dumps(require_success(port, "POST", self.path, body)).encode()[: next(lengths, None)]
            )

    def run_search(api_port: int, *arguments: str) -> subprocess.CompletedProcess[bytes]:
        command = [os.environ["DUNLIN_BINARY"], "search", f"--url=http://127.0.0.1:{api_port}", *arguments]
        return subprocess.run(command, capture_output=True, check=False)

    with KnownCluster() as cluster, HTTPServer(("127.0.0.1", 0), TruncatingProxy) as proxy:
        port = cluster.get_node("searcher").port
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        index_documents(port, "logs", {"1": {"message": f"a{chr(0xFFFD if is_control else 0xD83D)}b"}})
        required_members = {"number"} if is_control else {"build_date", "lucene_version"}
        actual = {
            "version members": required_members <= set(require_success(port, "GET", "/")["version"]),
            "time is refused": run_search(port, "--since", "never" if is_control else "09:30:00").returncode
            == 2,
            "string is decoded": '"a\ufffdb"' in run_search(port, "--csv").stdout.decode(),
            "search is repeated": run_search(proxy.server_port).returncode == 0,
        }
        proxy.shutdown()
        return select_differences(dict.fromkeys(actual, True), actual)


if __name__ == "__main__":
    run_script(check_behaviour)
