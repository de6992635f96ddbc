"""Starts Dunlin and OpenSearch on loopback. Run it under tests/run_isolated.sh, since OpenSearch's ports are fixed."""

import json
import os
import pwd
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[3]
DUNLIN_BINARY = Path(os.environ.get("DUNLIN_BINARY", REPOSITORY / "target/debug/dunlin"))
# A conda environment with conda-forge's `opensearch`.
OPENSEARCH_PREFIX = Path(os.environ.get("OPENSEARCH_PREFIX", REPOSITORY / "target/opensearch"))
OPENSEARCH_PORT = 19_200
START_TIMEOUT_SECONDS = 300


@dataclass
class Server:
    address: str
    pid: int

    def send_request(self, method: str, path: str, body: object = None) -> tuple[int, Any]:
        connection = HTTPConnection(self.address, timeout=120)
        content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        try:
            connection.request(method, path, content, {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        finally:
            connection.close()

    def fetch_json(self, method: str, path: str, body: object = None) -> Any:
        status, response = self.send_request(method, path, body)
        assert status < 300, f"{method} {path}: {response}"
        return response


@contextmanager
def start_dunlin(directory: Path, binary: Path = DUNLIN_BINARY, profile: str = "none") -> Iterator[Server]:
    options = ["--port", "0", "--indexers", "1", "--searchers", "1", "--profile", profile]
    with subprocess.Popen(
        [binary, "dev", "--data-dir", directory, *options], stdout=subprocess.PIPE
    ) as process:
        try:
            assert process.stdout is not None
            yield Server(process.stdout.readline().decode().split("http://")[1].strip(), process.pid)
        finally:
            process.terminate()
            process.communicate()


@contextmanager
def start_opensearch() -> Iterator[Server]:
    settings = {
        "discovery.type": "single-node",
        "network.host": "127.0.0.1",
        "http.port": OPENSEARCH_PORT,
        "cluster.routing.allocation.disk.threshold_enabled": False,
        "script.disable_max_compilations_rate": True,
    }
    variables = os.environ | {
        "OPENSEARCH_JAVA_HOME": str(OPENSEARCH_PREFIX.resolve() / "lib/jvm"),
        "OPENSEARCH_JAVA_OPTS": "-Xms1g -Xmx1g",
    }
    # OpenSearch needs an unprivileged user, who can write to its home directory.
    user_id = os.getuid() or pwd.getpwnam("nobody").pw_uid
    with tempfile.TemporaryDirectory() as home:
        shutil.copytree(OPENSEARCH_PREFIX / "libexec/opensearch", home, dirs_exist_ok=True)
        Path(home, "plugins").mkdir(exist_ok=True)
        Path(home, "config/opensearch.yml").write_text(json.dumps(settings))
        for path in [Path(home), *Path(home).rglob("*")]:
            shutil.chown(path, user_id)
        with subprocess.Popen(
            [f"{home}/bin/opensearch"],
            env=variables | {"OPENSEARCH_TMPDIR": home},
            cwd=home,
            user=user_id,
            stdout=subprocess.DEVNULL,
        ) as process:
            try:
                server, deadline = (
                    Server(f"127.0.0.1:{OPENSEARCH_PORT}", process.pid),
                    time.monotonic() + START_TIMEOUT_SECONDS,
                )
                while not is_healthy(server):
                    assert process.poll() is None and time.monotonic() < deadline, "OpenSearch did not start"
                    time.sleep(0.5)
                yield server
            finally:
                process.kill()


def is_healthy(server: Server) -> bool:
    try:
        return server.send_request("GET", "/_cluster/health?wait_for_status=green")[0] == 200
    except ConnectionError:
        return False
