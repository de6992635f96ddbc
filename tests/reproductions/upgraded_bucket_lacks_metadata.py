"""A bucket of 0.3.0 answers as one to which this version received the same requests.

Trigger: the fixture is a bucket in which 0.3.0 received `create_indexes`. It counted `2026-01-02-09` as a date.
Control: this version receives those requests.
"""

import zipfile
from pathlib import Path
from typing import Any

from known_support import index_documents, require_success
from operator_support import Bucket, ManualCluster
from script_support import run_script

FIXTURE_PATH = Path(__file__).with_name("fixtures") / "ambiguous-metadata-v3.zip"


def create_indexes(port: int) -> None:
    template = {"index_patterns": ["audit"], "data_stream": {}}
    lifecycle = {"template": {"lifecycle": {"data_retention": "400d"}}}
    require_success(port, "PUT", "/_index_template/audit", template | lifecycle)
    require_success(port, "PUT", "/_data_stream/audit")
    require_success(port, "PUT", "/_index_template/audit", template)
    require_success(port, "PUT", "/hours", {"settings": {"retention": "-1"}})
    index_documents(port, "hours", {0: {"hour": "2026-01-02-09"}, 1: {"hour": "2026-01-02"}})


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster, zipfile.ZipFile(FIXTURE_PATH) as archive:
        bucket = Bucket(cluster.store.port)
        for key in [] if is_control else archive.namelist():
            bucket.put_object(key, archive.read(key))
        port = cluster.start_cluster(bucket.url)[1].port
        if is_control:
            create_indexes(port)
        types = require_success(port, "GET", "/hours/_field_caps?fields=hour")["fields"]["hour"]
        return ["text"], list(types)


if __name__ == "__main__":
    run_script(check_behaviour)
