"""When the owner of an index with many client ids is killed, writes wait at most 4 s.

Trigger: the index has 11 million client ids on one shard, and the store sends 16 MB/s. Needs `nft` and a network namespace.
Control: it has 50,000.

A successor needs 8 bytes for each id before it decides any write with an id, so it copies them beforehand.
"""

# Cores: exclusive
# Duration: 30 s

import random
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import send_request, send_with_retries
from membership_support import DynamicCluster, run_nft
from script_support import run_reproduction

MAX_WAIT_SECONDS = 4.0
BULK_LENGTH = 50_000
BULK_PATH = "/logs/_bulk?filter_path=errors"


def create_bulk(id_count: int) -> bytes:
    return b"".join(b'{"index":{"_id":"%x"}}\n{}\n' % random.getrandbits(64) for _ in range(id_count))


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster("cloud", has_link_faults=True) as cluster:
        cluster.start_node("coordinator", arguments=["--shards-per-indexer=1"])
        owner, port = cluster.start_node("indexer"), cluster.start_node("searcher").port
        cluster.wait_until_ready()

        def write_bulk(_: int) -> int | None:
            return send_with_retries(owner.port, "POST", BULK_PATH, create_bulk(BULK_LENGTH)).status

        with ThreadPoolExecutor(4) as pool:
            assert set(pool.map(write_bulk, range(1 if is_control else 220))) == {200}
        cluster.start_node("indexer")
        cluster.wait_until_ready()
        # The owner commits within 10 s.
        time.sleep(12)
        bulk = create_bulk(1_000)
        run_nft(
            f"add rule inet faults output tcp sport {cluster.store.port} limit rate over 16 mbytes/second drop"
        )
        owner.stop_process()
        response = send_request(port, "POST", BULK_PATH, bulk, timeout=20.0)
    duration = response.end_time - response.start_time
    return response.status == 200 and duration <= MAX_WAIT_SECONDS, (
        f"expected status 200 within {MAX_WAIT_SECONDS} s; actual: status {response.status} after {duration:.1f} s"
    )


run_reproduction(check_behaviour)
