"""`dunlin verify` names each missing or corrupt object (O18).

Trigger: one byte changes in every manifest page. `verify` names one page of each shard, although the heads list them
all, and counts the shards' bundles as unreferenced.
Control: only one page is damaged.
"""

import re
import time
from typing import Any

from operator_support import Bucket, ManualCluster, run_verify, stop_gracefully, write_documents
from script_support import run_script


def change_byte(body: bytes) -> bytes:
    return body[:-9] + bytes([body[-9] ^ 1]) + body[-8:]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port, "live")
        nodes = cluster.start_cluster(bucket.url, arguments=["--shards-per-indexer=2"])
        assert write_documents(nodes[1].port, [(f"logs-{number}", "1") for number in range(6_000)])
        time.sleep(22)
        stop_gracefully(nodes)
        objects = {key: bucket.get_object(key) for key in bucket.list_keys("data-")}
        pages = []
        for key in [key for key, body in objects.items() if body.startswith(b"DLMP")]:
            bucket.put_object(key, change_byte(objects[key]))
            if key in run_verify(bucket.url)[1]:
                pages.append(key)
            bucket.put_object(key, objects[key])
        assert len(pages) > 2, pages
        damaged_keys = pages[:1] if is_control else pages
        for key in damaged_keys:
            bucket.put_object(key, change_byte(objects[key]))
        output = run_verify(bucket.url)[1]
        print(output)
        return sorted(damaged_keys), sorted(set(re.findall(r"data-\d/[\w/-]+", output)))


if __name__ == "__main__":
    run_script(check_behaviour)
