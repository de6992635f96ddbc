"""With several store URLs, a short outage of the credentials service has no effect on nodes that are running.

Trigger: a mock credentials service on loopback fails after a restarted cluster has become green. Each URL has a
credentials cache of its own, which is filled by its first request, so a search that reads another URL gets 503.
Control: the store has one URL, and the service fails in the same way.
"""

import http.server
import json
import os
import threading
import time
from pathlib import Path

from local_cluster import encode_bulk, send_request, send_with_retries
from operator_support import ManualCluster, start_nodes, stop_gracefully
from script_support import run_reproduction

INDEX_COUNT = 8
IS_SERVICE_DOWN = threading.Event()


class CredentialsHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        expiration = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
        credentials = {
            "AccessKeyId": "id",
            "SecretAccessKey": "secret",
            "Token": "token",
            "Expiration": expiration,
        }
        self.send_response_only(500 if IS_SERVICE_DOWN.is_set() else 200)
        self.end_headers()
        self.wfile.write(b"" if IS_SERVICE_DOWN.is_set() else json.dumps(credentials).encode())


def start_credentials_service(cluster: ManualCluster) -> None:
    """Sets every endpoint explicitly, so that nodes contact only loopback."""
    port, token_path = cluster.store.port + 1, Path(cluster.directory, "token")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), CredentialsHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    token_path.write_text("token")
    for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
        del os.environ[name]
    os.environ.update(
        AWS_ENDPOINT=f"http://127.0.0.1:{cluster.store.port}",
        AWS_ALLOW_HTTP="true",
        AWS_METADATA_ENDPOINT=f"http://127.0.0.1:{port}",
        AWS_CONTAINER_CREDENTIALS_FULL_URI=f"http://127.0.0.1:{port}/credentials",
        AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE=str(token_path),
    )


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        start_credentials_service(cluster)
        nodes = cluster.start_cluster(
            ",".join(f"s3://dunlin/{number}" for number in range(1 if is_control else 4))
        )
        # Searchers read old lines from the store, and recent ones from the indexer.
        document = {"@timestamp": int(time.time() - 86_400) * 1000, "message": "line"}
        lines = [
            line
            for number in range(INDEX_COUNT)
            for line in ({"index": {"_index": f"logs-{number}"}}, document)
        ]
        assert not send_with_retries(nodes[2].port, "POST", "/_bulk", encode_bulk(lines)).body["errors"]
        stop_gracefully(nodes)
        start_nodes(nodes)
        IS_SERVICE_DOWN.set()
        response = send_request(nodes[1].port, "GET", "/logs-*/_search?q=line", timeout=90.0)
        assert response.status != 0, response
        is_correct = response.status == 200 and len(response.body["hits"]["hits"]) == INDEX_COUNT
        duration = response.end_time - response.start_time
        return (
            is_correct,
            f"expected 200, actual {response.status} after {duration:.0f} s: {response.body!s:.400}",
        )


if __name__ == "__main__":
    run_reproduction(check_behaviour)
