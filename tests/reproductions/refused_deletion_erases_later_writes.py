"""A deletion of an index that got 503 erases no write that is sent and acknowledged after that response.

Trigger: a store outage begins amid deletions of several indexes, and lasts until all of them are answered. In the
control it lasts 5 s. With `--uploads`, the store instead completes no upload.
"""

# Runs: only when named
# Variants: --uploads

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from history_support import FaultCluster, send_http, send_until_answered
from script_support import run_script

INDEX_NAMES = [f"logs-{number}" for number in range(20)]
# The outage must begin while the catalog logs one of the deletions.
DELETION_INTERVAL = 0.04


def set_store_fault(cluster: FaultCluster, is_active: bool) -> None:
    uploads_hang = "--uploads" in sys.argv
    cluster.set_store_faults(
        {"upload_bytes_per_second": int(is_active)} if uploads_hang else {"outage": is_active}
    )


def check_behaviour(is_control: bool) -> tuple[list[str], list[str]]:
    with FaultCluster(2, 2, 1, "cloud") as cluster, ThreadPoolExecutor(len(INDEX_NAMES)) as executor:
        admin_port, writer_port = (node.port for node in cluster.list_running_nodes("searcher"))

        def write_document(path: str) -> int:
            return send_until_answered(writer_port, "PUT", path, {}).status

        assert set(executor.map(write_document, [f"/{name}/_doc/old" for name in INDEX_NAMES])) == {201}
        time.sleep(5)
        deletions = []
        for name in INDEX_NAMES:
            deletions.append(executor.submit(send_http, admin_port, "DELETE", f"/{name}", timeout=60))
            time.sleep(DELETION_INTERVAL)
        set_store_fault(cluster, True)
        if is_control:
            time.sleep(5)
            set_store_fault(cluster, False)
        statuses = [deletion.result().status for deletion in deletions]
        print(f"the deletions returned {statuses}")
        assert set(statuses) <= {200, 503}
        paths = [f"/{name}/_doc/new" for name in INDEX_NAMES]
        write_statuses = executor.map(write_document, paths)
        time.sleep(2)
        set_store_fault(cluster, False)
        assert set(write_statuses) <= {200, 201}
        time.sleep(10)
        return [], [path for path in paths if send_until_answered(writer_port, "GET", path).status != 200]


run_script(check_behaviour)
