"""Shared entry point and request functions of the scripts about write and administration semantics."""

import sys
from collections.abc import Callable
from typing import Any

from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

IS_CONTROL = "--control" in sys.argv


def require_success(port: int, method: str, path: str, body: Any = None) -> Any:
    """Returns the response body. Raises RuntimeError unless the status is 2xx."""
    response = send_with_retries(port, method, path, body)
    if not 200 <= response.status < 300:
        raise RuntimeError(f"{method} {path} returned {response.status}: {response.body}")
    return response.body


def count_documents(port: int, index: str) -> int:
    return require_success(port, "GET", f"/{index}/_count?wait_for_writes=true")["count"]


def run_check(
    check: Callable[..., tuple[Any, Any]], needs_nodes: bool = False, **cluster_options: Any
) -> None:
    """Calls `check` with the ports of the searchers and indexers, or with those nodes if `needs_nodes` is set.

    `check` returns (expected, actual).
    """

    def check_cluster(_: bool) -> tuple[Any, Any]:
        with LocalCluster(**cluster_options) as cluster:
            nodes = cluster.list_running_nodes("searcher") + cluster.list_running_nodes("indexer")
            return check(nodes if needs_nodes else [node.port for node in nodes])

    run_script(check_cluster)
