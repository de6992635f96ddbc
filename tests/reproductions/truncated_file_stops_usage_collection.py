"""A truncated file of the blob service has the effects of any other damage to its object.

Triggers: the files of a stopped node's usage counts and of a store's generation are truncated. Later usage must be
collected, and the error for the generation must name its remedy. The control overwrites those objects instead.
"""

import os
from pathlib import Path
from typing import Any
from urllib.parse import quote

from known_support import index_documents, send_http
from operator_support import Bucket, ManualCluster, run_verify, start_nodes, stop_gracefully
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)

        def damage_objects(key_part: str) -> None:
            keys = [key for key in bucket.list_keys() if key_part in key]
            assert keys, f"no key contains {key_part}"
            for key in keys:
                if is_control:
                    bucket.put_object(key, b"damaged")
                else:
                    (path,) = Path(cluster.store.data_directory).glob(f"objects/*.{quote(key, safe='')}.blob")
                    os.truncate(path, 5)

        store_url = f"{bucket.url}/a,{bucket.url}/b"
        nodes = cluster.start_cluster(store_url)
        searcher = nodes[1]
        index_documents(searcher.port, "logs", {1: {}})
        stop_gracefully(nodes)
        for prefix in ("a", "b"):
            bucket.put_object(f"{prefix}/usage/final/0123456789abcdef", b"the counts of a stopped node")
        damage_objects("usage/final/")
        actual: dict[str, Any] = {"has_report": "objects referenced" in run_verify(store_url)[1]}
        start_nodes(nodes)
        actual["flush_status"] = send_http(searcher.port, "POST", "/_usage/flush").status
        stop_gracefully(nodes)
        damage_objects("meta/generations/")
        actual["has_remedy"] = "To recreate it" in run_verify(store_url)[1]
        return {"has_report": True, "flush_status": 200, "has_remedy": True}, actual


if __name__ == "__main__":
    run_script(check_behaviour)
