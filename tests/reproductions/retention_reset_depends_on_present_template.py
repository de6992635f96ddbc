"""A reset of `index.retention` returns a data stream of 0.3.0 to its `data_retention`, whatever its template says now.

Trigger: after the upgrade, the templates lose their `lifecycle`. The control keeps them.
"""

import zipfile
from typing import Any

from known_support import require_success
from operator_support import Bucket, ManualCluster
from retention_reset_discards_upgraded_data_retention import FIXTURE_PATH
from script_support import run_script

STREAM_NAMES = ["audit-policy", "audit-plain"]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster, zipfile.ZipFile(FIXTURE_PATH) as archive:
        bucket = Bucket(cluster.store.port)
        for key in archive.namelist():
            bucket.put_object(key, archive.read(key))
        nodes = cluster.start_cluster(bucket.url)
        port = nodes[1].port
        for name in [] if is_control else STREAM_NAMES:
            template = {"index_patterns": [name], "data_stream": {}}
            require_success(port, "PUT", f"/_index_template/{name}", template)
        require_success(port, "PUT", "/audit-*/_settings", {"retention": None})
        listing = require_success(port, "GET", "/audit-*/_settings")
        actual = {name: index["settings"]["index"]["retention"] for name, index in listing.items()}
        return dict.fromkeys(STREAM_NAMES, "400d"), actual


if __name__ == "__main__":
    run_script(check_behaviour)
