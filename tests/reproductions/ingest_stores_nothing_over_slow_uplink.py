"""Over a 3 Mbit/s uplink, `dunlin ingest` with its defaults stores every line.

Trigger: a 36 MB file and a link of 375 KB/s, on which 8 concurrent bulks of 4 MiB would each need about
90 s.

`--control` passes `--concurrency 1`.
"""

# Duration: 120 s

import contextlib
import os
import select
import socket
import socketserver
import threading
import time
from typing import Any

from clients_support import count_documents, get_api_port, run_command
from local_cluster import LocalCluster
from script_support import run_script

LINE_COUNT = 36_000
UPLINK_BYTES_PER_SECOND = 375_000
CHUNK_BYTES = 8_192


def start_slow_proxy(target_port: int) -> int:
    class ThrottlingHandler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with (
                contextlib.suppress(OSError),
                socket.create_connection(("127.0.0.1", target_port)) as upstream,
            ):
                peers = {self.request: upstream, upstream: self.request}
                while data := (source := select.select(list(peers), [], [])[0][0]).recv(CHUNK_BYTES):
                    peers[source].sendall(data)
                    if source is self.request:
                        wait_for_link(len(data))

    link_lock, link_free_time = threading.Lock(), time.monotonic()

    def wait_for_link(byte_count: int) -> None:
        nonlocal link_free_time
        with link_lock:
            end_time = link_free_time = (
                max(link_free_time, time.monotonic()) + byte_count / UPLINK_BYTES_PER_SECOND
            )
        time.sleep(max(0, end_time - time.monotonic()))

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), ThrottlingHandler)
    server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * CHUNK_BYTES)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_address[1]


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port, path = get_api_port(cluster), os.path.join(cluster.directory, "app.log")
        with open(path, "w") as input_file:
            input_file.writelines(
                f"2026-01-05T08:00:00Z {number} {'word ' * 195}\n" for number in range(LINE_COUNT)
            )
        options = ["--index=app", *(["--concurrency=1"] if is_control else [])]
        result = run_command(start_slow_proxy(port), "ingest", path, *options, timeout=270)
        print(result.stderr[-300:])
        actual = {"exit_status": result.returncode, "stored_count": count_documents(port, "app")}
    return {"exit_status": 0, "stored_count": LINE_COUNT}, actual


run_script(compute_results)
