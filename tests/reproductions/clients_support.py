"""Runs `dunlin` commands against a local cluster."""

import json
import os
import subprocess
from collections.abc import Iterator
from typing import Any

from local_cluster import LocalCluster, send_with_retries


def get_api_port(cluster: LocalCluster) -> int:
    return cluster.list_running_nodes("searcher")[0].port


def create_command(port: int, *arguments: Any) -> list[str]:
    return [os.environ["DUNLIN_BINARY"], *arguments, f"--url=http://127.0.0.1:{port}"]


def run_command(port: int, *arguments: Any, timeout: float = 120) -> subprocess.CompletedProcess[Any]:
    return subprocess.run(
        create_command(port, *arguments), capture_output=True, text=True, timeout=timeout, check=False
    )


def ingest_content(
    cluster: LocalCluster, index: str, content: bytes | str, *arguments: Any
) -> subprocess.CompletedProcess[Any]:
    """Writes `content` (bytes or text) to a file and runs `dunlin ingest` on it."""
    path = os.path.join(cluster.directory, f"{index}.log")
    with open(path, "wb") as input_file:
        input_file.write(content if isinstance(content, bytes) else content.encode())
    return run_command(get_api_port(cluster), "ingest", path, f"--index={index}", *arguments)


def encode_lines(documents: Iterator[Any] | list[dict[str, Any]]) -> str:
    return "".join(json.dumps(document, separators=(",", ":")) + "\n" for document in documents)


def search_documents(port: int, index: str, *arguments: Any) -> list[Any]:
    """Returns the documents that `dunlin search --json` prints."""
    result = run_command(port, "search", f"--index={index}", "--json", *arguments)
    if result.returncode != 0:
        raise RuntimeError(f"dunlin search exited with {result.returncode}: {result.stderr}")
    return [json.loads(line) for line in result.stdout.splitlines()]


def count_documents(port: int, index: str, query: dict[str, Any] | None = None) -> int:
    path = f"/{index}/_count?wait_for_writes=true&ignore_unavailable=true"
    response = send_with_retries(port, "POST", path, {"query": query or {"match_all": {}}})
    if response.status != 200:
        raise RuntimeError(f"POST {path} returned {response.status}: {response.body}")
    return response.body["count"]
