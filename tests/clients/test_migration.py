"""The commands of docs/migration.md store a redacted line and find it."""

import json
import os
import re
import subprocess
from pathlib import Path

from conftest import REPOSITORY, send_json, start_cluster


def test_commands_of_the_guide(tmp_path: Path) -> None:
    blocks = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/migration.md").read_text(), re.DOTALL)
    with start_cluster(tmp_path) as cluster:
        for block in blocks:
            script = block.replace("localhost:9200", cluster.url).replace("curl ", "curl --fail --silent ")
            output = subprocess.check_output(["bash", "-ec", script], env={"PATH": os.environ["PATH"]})
        settings = send_json("GET", f"{cluster.url}/logs-checkout/_settings?flat_settings", {})
    assert settings["logs-checkout"]["settings"]["index.retention"] == "90d"
    response = json.loads(output)
    assert [hit["_source"]["message"] for hit in response["hits"]["hits"]] == ["login failed password=***"]
    assert [bucket["key"] for bucket in response["aggregations"]["env"]["buckets"]] == ["prod"]


def test_example_of_the_manual_stores_no_password(tmp_path: Path) -> None:
    block = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/pipelines.md").read_text(), re.DOTALL)[0]
    line = '10.0.0.1 - - [02/Jan/2026:03:04:05 +0000] "GET {0} x HTTP/1.1" 200 5 "{0}" "curl/8"'
    with start_cluster(tmp_path) as cluster:
        script = block.replace("localhost:9200", cluster.url).replace("curl ", "curl --fail --silent ")
        subprocess.check_output(["bash", "-ec", script], env={"PATH": os.environ["PATH"]})
        send_json(
            "POST", f"{cluster.url}/logs-nginx/_doc?refresh", {"message": line.format("/?password=hunter2")}
        )
        (hit,) = send_json("POST", f"{cluster.url}/logs-nginx/_search", {})["hits"]["hits"]
    assert "password=***" in hit["_source"]["referrer"] and "hunter2" not in json.dumps(hit)
