"""The `data_retention` of a template that never applied to a data stream of 0.3.0 does not shorten its retention.

Trigger: the fixture is a bucket in which 0.3.0 received `create_definitions`. After the upgrade, `index.retention` is
reset and the policy is removed. Control: this version receives the same requests.
"""

import zipfile
from pathlib import Path
from typing import Any

from known_support import require_success, send_http
from operator_support import Bucket, ManualCluster
from script_support import run_script

FIXTURE_PATH = Path(__file__).with_name("fixtures") / "later-templates-v3.zip"
# Each stream's later template and its `data_retention`.
LATER_TEMPLATES = {
    "audit-shorter": ("shorter", "5s"),
    "audit-longer": ("longer", "500d"),
    "audit-equal": ("equal", "800d"),
    "audit-replaced": ("audit-replaced", "5s"),
}


def create_definitions(port: int) -> None:
    phases = {"delete": {"min_age": "400d", "actions": {"delete": {}}}}
    require_success(port, "PUT", "/_ilm/policy/audit", {"policy": {"phases": phases}})
    for name, (later_name, retention) in LATER_TEMPLATES.items():
        template = {"index_patterns": [name], "data_stream": {}}
        original = {"template": {"settings": {"index.lifecycle.name": "audit"}}}
        require_success(port, "PUT", f"/_index_template/{name}", template | original)
        require_success(port, "PUT", f"/_data_stream/{name}")
        require_success(port, "PUT", f"/{name}/_settings", {"retention": "800d"})
        later = {"priority": 10, "template": {"lifecycle": {"data_retention": retention}}}
        require_success(port, "PUT", f"/_index_template/{later_name}", template | later)


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster, zipfile.ZipFile(FIXTURE_PATH) as archive:
        bucket = Bucket(cluster.store.port)
        for key in [] if is_control else archive.namelist():
            bucket.put_object(key, archive.read(key))
        port = cluster.start_cluster(bucket.url)[1].port
        if is_control:
            create_definitions(port)
        # Under the policy a reset shortens the retention, which an upgraded stream refuses.
        response = send_http(port, "PUT", "/audit-*/_settings", {"retention": None})
        assert response.status == (200 if is_control else 400), response.body
        require_success(port, "PUT", "/audit-*/_settings", {"index.lifecycle.name": None})
        require_success(port, "PUT", "/audit-*/_settings", {"retention": None})
        listing = require_success(port, "GET", "/audit-*/_settings")
        actual = {name: index["settings"]["index"]["retention"] for name, index in listing.items()}
        return dict.fromkeys(LATER_TEMPLATES, "-1"), actual


if __name__ == "__main__":
    run_script(check_behaviour)
