"""One damaged object file of the blob service fails only the requests for that object.

Trigger 1: the file of one object is truncated while the service is stopped. Trigger 2: the file of one
object is removed while it runs, and that key is written again. The control changes no file.
"""

import os
import time
from pathlib import Path
from typing import Any

from known_support import KnownCluster, require_success, select_differences, send_http
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    actual = {}
    for fault in ("truncated file", "removed file"):
        with KnownCluster(indexer_count=0, searcher_count=0, coordinator_count=0) as cluster:
            store = cluster.store
            for key in ("damaged", "intact"):
                require_success(store.port, "PUT", f"/dunlin/data-0/{key}", f"content of {key}".encode())
            (path,) = [
                path
                for path in Path(store.data_directory, "objects").iterdir()
                if b"damaged" in path.read_bytes()
            ]
            if fault == "truncated file":
                store.stop_process()
                os.truncate(path, path.stat().st_size - (not is_control))
                store.start_process()
            else:
                if not is_control:
                    path.unlink()
                send_http(store.port, "PUT", "/dunlin/data-0/damaged", b"new content")
            time.sleep(2)
            print(f"{fault}: exit status of the service {store.process.poll()}")
            actual[f"get of the intact object beside a {fault}"] = send_http(
                store.port, "GET", "/dunlin/data-0/intact"
            ).status
    return select_differences(dict.fromkeys(actual, 200), actual)


if __name__ == "__main__":
    run_script(check_behaviour)
