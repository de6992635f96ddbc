"""Documents within the limit of 262,144 fields take no indexer past `--memory-limit-mb`.

Trigger: 32 clients each write and refresh documents of 55,000 fields in an index of their own, and the indexer has
up to 32 cores. The control has as many bytes in one field.
"""

import json
import os
from concurrent.futures import ThreadPoolExecutor

from known_support import KnownCluster, require_success
from script_support import run_script

MEMORY_LIMIT_MB = 1_024
FIELD_COUNT = 55_000
VALUES = [1, 1.5, True, "a", None]


def count_excess_memory(is_control: bool) -> tuple[int, int]:
    sources = [
        json.dumps(
            {f"{number:x}": VALUES[(number + offset) % len(VALUES)] for number in range(FIELD_COUNT)},
            separators=(",", ":"),
        )
        for offset in range(3)
    ]
    sources = [
        json.dumps({"text": "a " * (len(source) // 2)}) if is_control else source for source in sources
    ]
    body = "".join('{"index":{}}\n' + source + "\n" for source in sources).encode()
    os.sched_setaffinity(0, range(os.cpu_count()))
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:32])
    with KnownCluster(role_arguments={"indexer": [f"--memory-limit-mb={MEMORY_LIMIT_MB}"]}) as cluster:
        port = cluster.get_node("searcher").port

        def write_documents(number: int) -> None:
            assert not require_success(port, "POST", f"/wide-{number}/_bulk?refresh=true", body)["errors"]

        with ThreadPoolExecutor(32) as executor:
            list(executor.map(write_documents, range(128)))
        peak_mb = cluster.get_node("indexer").read_peak_memory_mb()
        print(f"peak: {peak_mb} MiB")
        return 0, max(0, peak_mb - MEMORY_LIMIT_MB)


if __name__ == "__main__":
    run_script(count_excess_memory)
