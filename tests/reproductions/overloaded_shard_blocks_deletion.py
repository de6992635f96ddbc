"""Three attempts delete an index while bulks to it saturate the uploads of its shard.

Trigger: 16 clients send bulks of 0.8 MB, and the store accepts 400 kB/s. The control has the same store without
the bulks. The bug shows in some runs, since the duration of the shard's log writes varies around 8.5 s.
"""

# Expected failure: depends on timing

import os
import threading
import time

from history_support import FaultCluster, send_http, send_until_answered
from local_cluster import encode_bulk
from script_support import run_script

WRITER_COUNT = 16
UPLOAD_BYTES_PER_SECOND = 400_000


def check_behaviour(is_control: bool) -> tuple[bool, bool]:
    role_arguments = {"coordinator": ["--shards-per-indexer=1"]}
    with FaultCluster(2, 1, 1, "cloud", role_arguments) as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        assert send_until_answered(port, "PUT", "/logs/_doc/1", {}).status == 201
        cluster.set_store_faults({"upload_bytes_per_second": UPLOAD_BYTES_PER_SECOND})
        documents = [{"message": os.urandom(400).hex()} for _ in range(1000)]
        body = encode_bulk(line for document in documents for line in ({"index": {}}, document))

        def send_bulks() -> None:
            while True:
                if send_http(port, "POST", "/logs/_bulk?filter_path=errors", body, timeout=60).status != 200:
                    time.sleep(0.5)

        for _ in range(0 if is_control else WRITER_COUNT):
            threading.Thread(target=send_bulks, daemon=True).start()
        time.sleep(15)
        for _ in range(3):
            response = send_http(port, "DELETE", "/logs", timeout=60)
            print(f"DELETE returned {response.status} after {response.end_time - response.start_time:.1f} s")
            if response.status in (200, 404):
                return True, True
        return True, False


if __name__ == "__main__":
    run_script(check_behaviour)
