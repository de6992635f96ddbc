"""One small bulk of updates on 24 shards of one indexer takes it past its memory limit.

`--control` sends the same updates in bulks of 8.
"""

# Expected failure: depends on timing

import json
import signal
from pathlib import Path

from local_cluster import LocalCluster, encode_bulk, send_request, send_with_retries
from script_support import run_reproduction

DOCUMENT_COUNT, DOCUMENT_BYTES, SHARD_COUNT, LIMIT_MB = 160, 15_000_000, 24, 2_048


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    arguments = {
        "coordinator": [f"--shards-per-indexer={SHARD_COUNT}"],
        "indexer": [f"--memory-limit-mb={LIMIT_MB}"],
    }
    with LocalCluster(role_arguments=arguments) as cluster:
        port, indexer = (
            cluster.list_running_nodes("searcher")[0].port,
            cluster.list_running_nodes("indexer")[0],
        )
        assert (
            send_with_retries(port, "PUT", "/large", {"settings": {"number_of_shards": SHARD_COUNT}}).status
            == 200
        )
        body = json.dumps({"text": " " * DOCUMENT_BYTES}).encode()
        for number in range(DOCUMENT_COUNT):
            assert send_with_retries(port, "PUT", f"/large/_doc/{number}", body).status == 201
        # The documents are then in segments, and the peak is reset.
        indexer.stop_process(signal.SIGTERM)
        indexer.start_process()
        cluster.wait_until_ready()
        bulk_size = 8 if is_control else DOCUMENT_COUNT
        for start in range(0, DOCUMENT_COUNT, bulk_size):
            lines = []
            for number in range(start, start + bulk_size):
                lines += [{"update": {"_id": str(number)}}, {"doc": {"level": "info"}}]
            send_request(port, "POST", "/large/_bulk", encode_bulk(lines), timeout=60)
        peak_mb = (
            int(Path(f"/proc/{indexer.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
        )
        return peak_mb <= LIMIT_MB, f"expected: at most {LIMIT_MB} MB; actual: {peak_mb} MB"


run_reproduction(check_behaviour)
