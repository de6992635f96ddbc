"""With a `create_doc` key, `dunlin ingest --retry-seconds 600` stores its line after a long outage.

Trigger: 503 responses for 205 s, here from a proxy.

`--control` gives the key `write`.
"""

# Duration: 210 s

import http.client
import http.server
import os
import subprocess
import threading
import time
from typing import Any

import local_cluster
from clients_support import count_documents, create_command, get_api_port
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

OUTAGE_SECONDS = 205
CLUSTER_SECRET = "secret-of-a-local-test-cluster-0123456789"


def start_proxy(target_port: int, outage_end_time: float) -> int:
    class ProxyHandler(http.server.BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, content = 503, b"{}"
            # The command's probe passes, so that the line itself is retried.
            if b"one line" not in body or time.monotonic() > outage_end_time:
                connection = http.client.HTTPConnection("127.0.0.1", target_port, timeout=30)
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                status, content = response.status, response.read()
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = forward_request

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


def compute_results(is_control: bool) -> tuple[Any, Any]:
    os.environ["DUNLIN_CLUSTER_SECRET"] = CLUSTER_SECRET
    local_cluster.DEFAULT_HEADERS["Authorization"] = f"Bearer {CLUSTER_SECRET}"
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        grant = {"names": ["app"], "privileges": ["write" if is_control else "create_doc"]}
        request = {"name": "shipper", "role_descriptors": {"shipper": {"indices": [grant]}}}
        api_key = send_with_retries(port, "POST", "/_security/api_key", request).body["encoded"]
        proxy_port = start_proxy(port, time.monotonic() + OUTAGE_SECONDS)
        command = create_command(
            proxy_port, "ingest", "-", "--index=app", "--retry-seconds=600", f"--api-key={api_key}"
        )
        result = subprocess.run(
            command, input="one line\n", capture_output=True, text=True, timeout=270, check=False
        )
        print(result.stderr[-300:])
        assert "retrying" in result.stderr, "the proxy failed no request"
        actual = {"exit_status": result.returncode, "stored_count": count_documents(port, "app")}
    return {"exit_status": 0, "stored_count": 1}, actual


run_script(compute_results)
