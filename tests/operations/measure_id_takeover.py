#!/usr/bin/env python3
"""Kills the owner of an index with many client ids, and measures what its takeover costs the successor."""

import argparse
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from secured_cluster import Client, Cluster, wait_until

BULK_LENGTH = 50_000
MEASURED_SECONDS = 8


def write_ids(client: Client, id_count: int) -> None:
    body = "".join(f'{{"index":{{"_id":"{random.getrandbits(64):x}"}}}}\n{{}}\n' for _ in range(id_count))
    wait_until(
        lambda: client.send_request("POST /logs/_bulk?filter_path=errors", body).status == 200,
        "a bulk is written",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--id-count", type=int, default=9_000_000)
    id_count = parser.parse_args().id_count
    with TemporaryDirectory() as directory, Cluster(Path(directory), is_secured=False) as cluster:
        cluster.start_blob_service("cloud")
        _, owner, searcher = cluster.start_nodes("coordinator", "indexer", "searcher")
        with ThreadPoolExecutor(4) as pool:
            list(
                pool.map(
                    lambda _: write_ids(cluster.create_client(owner), BULK_LENGTH),
                    range(id_count // BULK_LENGTH),
                )
            )
        # Their segments compete with the large index's, as on a shard of the surge benchmark.
        body = "".join(
            f'{{"index":{{"_index":"small-{index}","_id":"1"}}}}\n{{}}\n' for index in range(5_000)
        )
        cluster.create_client(owner).fetch_json("POST /_bulk?filter_path=errors", body)
        cluster.create_client(searcher).fetch_json("GET /small-*/_count?wait_for_writes=true")
        for _ in range(3):
            time.sleep(15)
            cluster.stop_nodes([owner], signal.SIGKILL)
            start_time = time.monotonic()
            owner = cluster.spawn_node("indexer", ["taskset", "--cpu-list", "2,3"])
            wait_until(owner.is_ready, "the successor is ready")
            write_ids(cluster.create_client(owner), 1_000)
            duration = time.monotonic() - start_time
            time.sleep(max(0, MEASURED_SECONDS - duration))
            cpu_seconds, memory_mb = owner.read_cpu_seconds(), owner.read_peak_memory_mb()
            print(f"first write {duration:.2f} s, CPU {cpu_seconds:.2f} s, peak {memory_mb} MB", flush=True)


if __name__ == "__main__":
    main()
