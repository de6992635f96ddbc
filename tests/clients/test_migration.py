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
