"""A reset of `index.retention` does not discard the `data_retention` of a stream of 0.3.0.

Trigger: the stream's template lost that value before the upgrade, so the reset must be refused.
Control: this version receives the same requests, and the reset keeps the value.
"""

import zipfile
from typing import Any

from known_support import require_success, send_http
from operator_support import Bucket, ManualCluster
from script_support import run_script
from upgraded_bucket_lacks_metadata import FIXTURE_PATH, create_indexes


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster, zipfile.ZipFile(FIXTURE_PATH) as archive:
        bucket = Bucket(cluster.store.port)
        for key in [] if is_control else archive.namelist():
            bucket.put_object(key, archive.read(key))
        port = cluster.start_cluster(bucket.url)[1].port
        if is_control:
            create_indexes(port)

        def get_retention() -> Any:
            return require_success(port, "GET", "/audit/_settings")["audit"]["settings"]["index"]["retention"]

        response = send_http(port, "PUT", "/audit/_settings", {"retention": None})
        has_instruction = 'PUT /audit/_settings {"index.retention": "30d"}' in str(response.body)
        actual = [response.status, has_instruction, get_retention()]
        require_success(port, "PUT", "/audit/_settings", {"index.retention": "30d"})
        return [200 if is_control else 400, not is_control, "400d", "30d"], [*actual, get_retention()]


if __name__ == "__main__":
    run_script(check_behaviour)
