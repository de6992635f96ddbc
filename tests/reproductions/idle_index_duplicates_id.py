"""`create` of a stored id gets 409, with default settings and no fault.

Trigger: a data stream has 4,100,000 ids (with `--plain`, a plain index has 40,100,000) and gets no write
for 15 minutes, so its owner unloads the id hashes. The control has 3,900,000 ids. It takes 16 to 19
minutes.
"""

# Duration: 1020 s

import sys
import time
from typing import Any

from known_support import (
    KnownCluster,
    count_documents,
    load_numbered_documents,
    require_success,
    send_until_answered,
)
from script_support import run_script

IDLE_SECONDS = 15 * 60 + 30


def check_behaviour(is_control: bool) -> Any:
    with KnownCluster(role_arguments={"indexer": ["--disk-cache-mb=512"]}) as cluster:
        port, is_plain = cluster.get_node("indexer").port, "--plain" in sys.argv
        require_success(port, "PUT", "/logs" if is_plain else "/_data_stream/logs")
        load_numbered_documents(
            port, "logs", 3_900_000 if is_control else 40_100_000 if is_plain else 4_100_000
        )
        print(f"loaded at {time.strftime('%H:%M:%S')}", flush=True)
        time.sleep(IDLE_SECONDS)
        status = send_until_answered(port, "PUT", "/logs/_create/7", {"n": 1}).status
        document_count = count_documents(port, "logs", {"ids": {"values": ["7"]}})
        return {"create": 409, "document_count": 1}, {"create": status, "document_count": document_count}


if __name__ == "__main__":
    run_script(check_behaviour)
