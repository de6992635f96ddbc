"""A search that starts after `dunlin ingest` has exited with 0 lacks its lines, if its key covers only the alias of `--index`.

Trigger: a key for the alias alone. `--control` also grants the index behind it.
"""

import os
import subprocess

import local_cluster
from known_support import CLUSTER_SECRET, count_documents, require_success
from script_support import run_script

RUN_COUNT = 8


def check_behaviour(is_control: bool) -> tuple[list[int], list[int]]:
    environment = dict(os.environ)
    os.environ["DUNLIN_CLUSTER_SECRET"] = CLUSTER_SECRET
    local_cluster.DEFAULT_HEADERS["Authorization"] = "Bearer " + CLUSTER_SECRET
    counts = []
    with local_cluster.LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        require_success(port, "PUT", "/store-000001", {"aliases": {"app": {"is_write_index": True}}})
        names = ["app", "store-*"] if is_control else ["app"]
        roles = {"role": {"indices": [{"names": names, "privileges": ["create_doc", "read"]}]}}
        key = require_success(
            port, "POST", "/_security/api_key", {"name": "sender", "role_descriptors": roles}
        )
        command = [
            os.environ["DUNLIN_BINARY"],
            "ingest",
            "-",
            "--index=app",
            f"--url=http://127.0.0.1:{port}",
        ]
        for _ in range(RUN_COUNT):
            require_success(port, "GET", "/app/_count")
            subprocess.run(
                [*command, f"--api-key={key['encoded']}"],
                input=b"line\n",
                env=environment,
                check=True,
                capture_output=True,
            )
            counts.append(require_success(port, "GET", "/app/_count")["count"])
        assert count_documents(port, "app") == RUN_COUNT
    return list(range(1, RUN_COUNT + 1)), counts


run_script(check_behaviour)
