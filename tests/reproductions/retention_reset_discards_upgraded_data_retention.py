"""Lifecycles that 0.3.0 stored keep their meaning after the upgrade.

Trigger: the fixture is a bucket in which 0.3.0 received `create_definitions`. Resetting `index.retention` must return
its streams to their `data_retention`, and a `lifecycle` of `null` must keep a new stream's lines.
Control: this version receives the same requests.
"""

import zipfile
from pathlib import Path
from typing import Any

from known_support import require_success
from operator_support import Bucket, ManualCluster
from script_support import run_script

FIXTURE_PATH = Path(__file__).with_name("fixtures") / "lifecycles-v3.zip"
LIFECYCLE = {"data_retention": "400d"}


def create_definitions(port: int) -> None:
    phases = {"delete": {"min_age": "5s", "actions": {"delete": {}}}}
    require_success(port, "PUT", "/_ilm/policy/short", {"policy": {"phases": phases}})
    require_success(
        port, "PUT", "/_component_template/short", {"template": {"lifecycle": {"data_retention": "5s"}}}
    )
    for name, members in {
        "audit-policy": {"template": {"settings": {"index.lifecycle.name": "short"}, "lifecycle": LIFECYCLE}},
        "audit-plain": {"template": {"lifecycle": LIFECYCLE}},
        "removed": {"composed_of": ["short"], "template": {"lifecycle": None}},
    }.items():
        require_success(
            port, "PUT", f"/_index_template/{name}", {"index_patterns": [name], "data_stream": {}, **members}
        )
    for name in ("audit-policy", "audit-plain"):
        require_success(port, "PUT", f"/_data_stream/{name}")


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster, zipfile.ZipFile(FIXTURE_PATH) as archive:
        bucket = Bucket(cluster.store.port)
        for key in [] if is_control else archive.namelist():
            bucket.put_object(key, archive.read(key))
        port = cluster.start_cluster(bucket.url)[1].port
        if is_control:
            create_definitions(port)
        require_success(port, "PUT", "/audit-*/_settings", {"retention": None})
        require_success(port, "PUT", "/_data_stream/removed")
        listing = require_success(port, "GET", "/_settings")
        actual = {name: index["settings"]["index"]["retention"] for name, index in listing.items()}
        return {"audit-policy": "400d", "audit-plain": "400d", "removed": "-1"}, actual


if __name__ == "__main__":
    run_script(check_behaviour)
