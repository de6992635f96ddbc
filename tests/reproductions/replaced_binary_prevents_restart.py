"""A node that outlives the deletion of `meta/coordinator` restarts in the same process id (docs/operations.md).

Trigger: the binary is installed again under its path while the nodes run, as `cargo install` or a package manager does.
After the deletion every node exits with "cannot restart itself: No such file or directory".
Control: the binary is not installed again.
"""

import os
import shutil
import time
from typing import Any

from operator_support import Bucket, ManualCluster
from script_support import run_script, wait_until


def install_binary(path: str) -> None:
    os.replace(shutil.copy(os.environ["DUNLIN_BINARY"], path + ".new"), path)


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        bucket, binary_path = Bucket(cluster.store.port), os.path.join(cluster.directory, "dunlin")
        install_binary(binary_path)
        nodes = cluster.start_cluster(bucket.url, binary=binary_path)
        if not is_control:
            install_binary(binary_path)
        bucket.delete_object("meta/coordinator")
        assert wait_until(
            lambda: all("restarting with empty caches" in node.read_log() for node in nodes), 60
        )
        time.sleep(3)
        print(nodes[0].read_log().splitlines()[-1])
        return [node.role for node in nodes], [node.role for node in nodes if node.is_running()]


if __name__ == "__main__":
    run_script(check_behaviour)
