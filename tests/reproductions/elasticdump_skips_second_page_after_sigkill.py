"""An elasticdump export is complete after SIGKILL of every indexer.

Trigger: the indexers, which serve the export through a TCP load balancer, are killed about 0.2 s after the
request for the second page. elasticdump always sends the newest `_scroll_id`, with the settings of
docs/clients.md.

Environment: ELASTICDUMP_BINARY. `--control` kills the indexers about 10 ms after the request for the third
page.
"""

import contextlib
import json
import os
import select
import socket
import socketserver
import subprocess
import threading
import time
from collections.abc import Callable
from typing import Any

from clients_support import get_api_port
from local_cluster import LocalCluster, encode_bulk, send_with_retries
from script_support import run_script

DOCUMENT_COUNT = 5_000
KILL_DELAYS_SECONDS = [0.15, 0.2, 0.1, 0.25, 0.15, 0.2]


def start_balancer(target_port: int, observe_request: Callable[..., Any]) -> int:
    class ForwardingHandler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with (
                contextlib.suppress(OSError),
                socket.create_connection(("127.0.0.1", target_port)) as upstream,
            ):
                peers = {self.request: upstream, upstream: self.request}
                while data := (source := select.select(list(peers), [], [])[0][0]).recv(1 << 16):
                    peers[source].sendall(data)
                    if source is self.request:
                        observe_request(data)

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), ForwardingHandler)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_address[1]


def run_export(cluster: LocalCluster, faulty_page_number: int, kill_delay: float) -> dict[str, Any]:
    indexers, page_numbers = cluster.list_running_nodes("indexer"), iter(range(2, 1_000))

    def restart_indexers() -> None:
        for indexer in indexers:
            indexer.stop_process()
        time.sleep(1)
        for indexer in indexers:
            indexer.start_process()

    restart_timer = threading.Timer(kill_delay, restart_indexers)

    def observe_request(data: bytes) -> None:
        if data.startswith(b"POST /_search/scroll") and next(page_numbers) == faulty_page_number:
            restart_timer.start()

    url = f"http://127.0.0.1:{start_balancer(indexers[0].port, observe_request)}/app"
    options = ["--output=$", "--limit=1000", "--retryAttempts=100", "--retryDelay=1000"]
    result = subprocess.run(
        [os.environ["ELASTICDUMP_BINARY"], f"--input={url}", *options],
        capture_output=True,
        timeout=120,
        check=False,
    )
    restart_timer.join()
    cluster.wait_until_ready()
    numbers = {
        json.loads(line)["_source"]["number"]
        for line in result.stdout.splitlines()
        if line.startswith(b'{"_')
    }
    return {"exit_status": result.returncode, "line_count": len(numbers)}


def compute_results(is_control: bool) -> tuple[Any, Any]:
    expected = {"exit_status": 0, "line_count": DOCUMENT_COUNT}
    with LocalCluster(indexer_count=2, searcher_count=2, profile="cloud") as cluster:
        lines = [line for number in range(DOCUMENT_COUNT) for line in ({"index": {}}, {"number": number})]
        send_with_retries(get_api_port(cluster), "POST", "/app/_bulk?refresh=true", encode_bulk(lines))
        for kill_delay in KILL_DELAYS_SECONDS:
            actual = run_export(
                cluster, 3 if is_control else 2, kill_delay / 20 if is_control else kill_delay
            )
            print(f"kill delay {kill_delay} s: {actual}")
            if actual != expected:
                break
    return expected, actual


run_script(compute_results)
