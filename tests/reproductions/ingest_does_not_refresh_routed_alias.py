"""The lines of `dunlin ingest` must be searchable when it ends, also if a pipeline routes them to an alias.

The API key has `create_doc` on the entry index and on the alias. The control also grants the index behind the alias.
"""

import os
import subprocess

import local_cluster
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

SECRET = "0123456789abcdef" * 2
RUN_COUNT = 10


def check_behaviour(is_control: bool) -> tuple[int, int]:
    local_cluster.DEFAULT_HEADERS["Authorization"] = f"Bearer {SECRET}"
    arguments = {role: [f"--cluster-secret={SECRET}"] for role in ("coordinator", "indexer", "searcher")}
    with LocalCluster(role_arguments=arguments) as cluster:
        port = cluster.list_running_nodes("searcher")[0].port

        def fetch_json(method: str, path: str, body: object = None) -> dict:
            response = send_with_retries(port, method, path, body)
            assert response.status == 200, response
            return response.body

        fetch_json(
            "PUT", "/_ingest/pipeline/route", {"processors": [{"set": {"field": "_index", "value": "app"}}]}
        )
        fetch_json("PUT", "/entry", {"settings": {"default_pipeline": "route"}})
        fetch_json("PUT", "/app-1", {"aliases": {"app": {"is_write_index": True}}})
        grant = {"names": ["entry", "app"] + ["app-1"] * is_control, "privileges": ["create_doc"]}
        key = fetch_json(
            "POST", "/_security/api_key", {"name": "k", "role_descriptors": {"r": {"indices": [grant]}}}
        )
        command = [
            os.environ["DUNLIN_BINARY"],
            "ingest",
            "-",
            "--index=entry",
            f"--url=http://127.0.0.1:{port}",
        ]
        searchable_run_count = 0
        for line_count in range(1, RUN_COUNT + 1):
            subprocess.run(
                [*command, f"--api-key={key['encoded']}"], input=b"line\n", capture_output=True, check=True
            )
            searchable_run_count += fetch_json("GET", "/app/_count")["count"] == line_count
    return RUN_COUNT, searchable_run_count


run_script(check_behaviour)
