"""`create` of a stored id gets 409, so a `create_doc` key cannot replace what a get returns.

Trigger: an index with `id_window: 5m` has over 4,000,000 ids, its indexer restarts, and `create` reuses an
id 5 minutes after its arrival. The control sets `id_window: -1`. It takes about 6 minutes.
"""

# Duration: 320 s

import signal
import time
from typing import Any

from known_support import (
    KnownCluster,
    count_documents,
    create_api_key,
    load_numbered_documents,
    require_success,
    send_until_answered,
)
from script_support import run_script

ID_COUNT = 4_100_000
WINDOW_SECONDS = 300


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_secret=True) as cluster:
        port, indexer = cluster.get_node("searcher").port, cluster.get_node("indexer")
        require_success(port, "PUT", "/logs", {"settings": {"index.id_window": "-1" if is_control else "5m"}})
        _, key_header = create_api_key(port, ["create_doc"])
        load_numbered_documents(port, "logs", ID_COUNT)
        time.sleep(WINDOW_SECONDS + 5)
        status = send_until_answered(port, "PUT", "/logs/_create/6", {"n": 1}, key_header).status
        print(f"create before the restart, while the hashes are in memory: {status}")
        indexer.stop_process(signal.SIGTERM)
        indexer.start_process()
        cluster.wait_until_ready()
        status = send_until_answered(port, "PUT", "/logs/_create/7", {"n": 1}, key_header).status
        source = require_success(port, "GET", "/logs/_source/7")
        document_count = count_documents(port, "logs", {"ids": {"values": ["7"]}})
        expected = {"create": 409, "get": {"n": 0}, "document_count": 1}
        return expected, {"create": status, "get": source, "document_count": document_count}


if __name__ == "__main__":
    run_script(check_behaviour)
