"""A partly logged bulk waits out an overload of up to 90 s (docs/api.md, Errors in a bulk).

Trigger: one bulk updates 25,000 documents of 10 KB on a 512 MiB indexer
while the data prefixes stall for 45 s, so it waits for a commit for
over 17 s between two of its records.
Cause: `forget_expired_entries` in dunlin-indexer/src/state/mod.rs drops a sender's outcomes after 2 * `WRITE_TIMEOUT`
without a record, although its batch is still running. That loses the resume point, and the batch fails with "the sender
has given up batch N".
Control: the stall lasts 12 s.
"""

# Duration: 95 s

import random
import threading
import time

from known_support import KnownCluster, count_documents, index_documents, send_http
from local_cluster import encode_bulk
from script_support import run_script

DOCUMENT_COUNT = 25_000


def check_behaviour(is_control: bool) -> tuple[dict[str, int], dict[str, int]]:
    with KnownCluster(role_arguments={"indexer": ["--memory-limit-mb=512"]}) as cluster:
        port, text = cluster.get_node("searcher").port, random.randbytes(5_000).hex()
        for start in range(0, DOCUMENT_COUNT, 500):
            index_documents(port, "logs", {id: {"text": text} for id in range(start, start + 500)})
        time.sleep(15)
        cluster.set_store_faults({"slow_prefixes": {f"data-{number}": 120_000 for number in range(8)}})
        index_documents(port, "logs", {"uncommitted": {}})
        time.sleep(25)
        timer = threading.Timer(12 if is_control else 45, cluster.set_store_faults, [{"slow_prefixes": {}}])
        timer.daemon = True
        timer.start()
        updates = (({"update": {"_id": str(id)}}, {"doc": {"n": 1}}) for id in range(DOCUMENT_COUNT))
        body = encode_bulk(line for update in updates for line in update)
        response = send_http(port, "POST", "/logs/_bulk?filter_path=errors,error", body, timeout=120)
        print(
            f"{response.status} after {response.end_time - response.start_time:.1f} s: {response.body!s:.200}"
        )
        updated_count = count_documents(port, "logs", {"term": {"n": 1}})
        expected = {"status": 200, "updated_count": DOCUMENT_COUNT}
        return expected, {"status": response.status, "updated_count": updated_count}


if __name__ == "__main__":
    run_script(check_behaviour)
