"""Sends requests to random nodes, and appends records to a file. DUNLIN_CLUSTER_SECRET authenticates them."""

import argparse
import base64
import http.client
import json
import os
import random
import signal
import threading
import time
from pathlib import Path

from workload_model import Json

REQUEST_TIMEOUT_SECONDS = 12
COMMON_HEADERS = {"Content-Type": "application/json"}
if cluster_secret := os.environ.get("DUNLIN_CLUSTER_SECRET"):
    COMMON_HEADERS["Authorization"] = (
        "Basic " + base64.b64encode(f"dunlin:{cluster_secret}".encode()).decode()
    )


class RecordingClient:
    """SIGTERM sets `stop_event`."""

    def __init__(self, description: str | None) -> None:
        parser = argparse.ArgumentParser(description=description)
        parser.add_argument("--history", type=Path, required=True)
        parser.add_argument("--final-read-file", type=Path, required=True)
        parser.add_argument("addresses", nargs="+", help="HOST:PORT of each indexer and searcher")
        arguments = parser.parse_args()
        self.addresses: list[str] = arguments.addresses
        self.final_read_file: Path = arguments.final_read_file
        self.output = arguments.history.open("w")
        self.lock = threading.Lock()
        self.stop_event = threading.Event()
        self.failure_times = dict.fromkeys(self.addresses, 0.0)
        signal.signal(signal.SIGTERM, lambda *_: self.stop_event.set())

    def wait_for_final_read_file(self) -> None:
        while not self.final_read_file.exists():
            time.sleep(0.2)
        time.sleep(5)

    def append_record(self, record: Json) -> None:
        with self.lock:
            self.output.write(json.dumps(record) + "\n")
            self.output.flush()

    def send_request(
        self,
        method: str,
        path: str,
        body: str | None,
        token: str | None = None,
        api_key: str | None = None,
        extra_headers: dict[str, str] | None = None,
    ) -> Json:
        """Uses a new connection, so that nothing but the token links a client's requests."""
        available = [
            address for address in self.addresses if time.monotonic() - self.failure_times[address] > 10
        ]
        address = random.choice(available if available and random.random() < 0.98 else self.addresses)
        headers = COMMON_HEADERS | ({"X-Dunlin-Session": token} if token else {}) | (extra_headers or {})
        headers |= {"Authorization": f"ApiKey {api_key}"} if api_key else {}
        record: Json = {"address": address, "path": path, "sent": time.monotonic(), "status": 0}
        connection = http.client.HTTPConnection(address, timeout=REQUEST_TIMEOUT_SECONDS)
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            record |= {
                "response": json.loads(response.read()),
                "token": response.getheader("X-Dunlin-Session"),
            }
            record["status"] = response.status
        except (OSError, http.client.HTTPException) as error:
            self.failure_times[address] = time.monotonic()
            record |= {"response": repr(error), "was_refused": isinstance(error, ConnectionRefusedError)}
        finally:
            connection.close()
        return record | {"received": time.monotonic()}


def run_threads(threads: list[threading.Thread]) -> None:
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
