"""One damaged object file does not stop the blob service from starting.

Trigger: the truncated file's key has 300 bytes, too many for its file name. In the control it has 30.
"""

import os
from collections.abc import Iterator
from pathlib import Path

from control_support import Check, require_success, run_with_control
from local_cluster import LocalCluster, send_request
from script_support import wait_until


def list_checks(cluster: LocalCluster, is_control: bool) -> Iterator[Check]:
    for node in cluster.nodes:
        node.stop_process()
    store, content = cluster.store, b"content of the damaged object"
    require_success(store.port, "PUT", "/dunlin/" + "k" * (30 if is_control else 300), content)
    store.stop_process()
    (path,) = [
        path for path in Path(store.data_directory, "objects").iterdir() if content in path.read_bytes()
    ]
    os.truncate(path, path.stat().st_size - 1)
    store.start_process()
    if not wait_until(
        lambda: not store.is_running() or send_request(store.port, "GET", "/_admin/stats").status == 200, 120
    ):
        raise TimeoutError("the blob service neither started nor exited")
    yield "the blob service runs", True, store.is_running()


run_with_control(list_checks)
