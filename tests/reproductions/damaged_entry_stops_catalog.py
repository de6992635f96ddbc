"""One changed byte in the catalog's entry of one index leaves the other indexes usable.

Trigger: one byte changes in each object of shard 0 that holds the name of the index `damaged`, and the
nodes restart.
The control changes nothing.
"""

import re
import time
import urllib.request
from typing import Any

from known_support import KnownCluster, index_documents, require_success, send_http
from script_support import run_script

INDEX_NAME = "damaged-q7x9z3k5"


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port, store_url = cluster.get_node("searcher").port, f"http://127.0.0.1:{cluster.store.port}/dunlin"
        for index in ("intact", INDEX_NAME):
            index_documents(port, index, {1: {"message": "a"}})
        time.sleep(12)
        for node in cluster.nodes:
            node.stop_process()
            node.erase_disk()
        listing, damaged_keys = require_success(cluster.store.port, "GET", "/dunlin?list-type=2"), []
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for key in re.findall("<Key>(.*?)</Key>", listing):
            content = opener.open(f"{store_url}/{key}").read()
            if re.search("/00000(/|$)", key) and INDEX_NAME.encode() in content:
                damaged_keys.append(key)
                if not is_control:
                    require_success(
                        cluster.store.port, "PUT", f"/dunlin/{key}", content.replace(b"q7x9", b"q7x8", 1)
                    )
        if not damaged_keys:
            raise RuntimeError(f"no object of shard 0 holds {INDEX_NAME}")
        print("objects:", damaged_keys)
        for node in cluster.nodes:
            node.start_process()
        deadline = time.monotonic() + 40
        while (
            response := send_http(port, "GET", "/intact/_search")
        ).status != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        print(str(response.body)[:300])
        return {"search of the intact index": 200}, {"search of the intact index": response.status}


if __name__ == "__main__":
    run_script(check_behaviour)
